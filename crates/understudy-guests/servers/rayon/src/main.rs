//! Like `programs/background_job.c`, with a pool of rayon. Usage: `rayon-job-server ROUNDS PORT`

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rayon::prelude::*;

/// The number of finished jobs, and the latest result.
static JOBS: Mutex<(u64, u64)> = Mutex::new((0, 0));

/// Moves entities between cells, and returns the population of the fullest one.
fn simulate_entities(seed: u64) -> u64 {
    let mut cells: BTreeMap<(i64, i64), Vec<f64>> = BTreeMap::new();
    for index in seed..seed + 20_000 {
        let (angle, distance) = (index as f64 * 0.37, (index * 7_919 % 500) as f64);
        let (x, y) = (distance * angle.cos(), distance * angle.sin());
        cells.entry((x as i64 / 16, y as i64 / 16)).or_default().push(distance);
    }
    cells.values_mut().for_each(|distances| distances.sort_by(f64::total_cmp));
    cells.values().map(|distances| distances.len() as u64).max().unwrap_or(0)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let round_count: u64 = arguments[1].parse()?;
    let socket = UdpSocket::bind(("127.0.0.1", arguments[2].parse()?))?;
    socket.set_nonblocking(true)?;
    let (mut player, mut tick_time, mut buffer) = (None, Instant::now(), [0; 64]);
    loop {
        tick_time += Duration::from_secs(1) / 30;
        std::thread::sleep(tick_time - Instant::now());
        let mut has_job = false;
        while let Ok((length, sender)) = socket.recv_from(&mut buffer) {
            (player, has_job) = (Some(sender), has_job || &buffer[..length] == b"job");
        }
        rayon::spawn(move || {
            if has_job {
                let result = (0..round_count).into_par_iter().map(simulate_entities).sum();
                let mut jobs = JOBS.lock().expect("lock is not poisoned");
                *jobs = (jobs.0 + 1, result);
            }
        });
        let (job_count, result) = *JOBS.lock().expect("lock is not poisoned");
        if let Some(player) = player {
            socket.send_to(format!("{job_count} {result}").as_bytes(), player)?;
        }
    }
}
