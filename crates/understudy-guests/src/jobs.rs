//! Builds and drives the servers that run a job beside their tick, like `programs/background_job.c`.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use understudy_protocol::program::{Port, ProgramSpec, Transport};

use crate::build::{build_package, build_program};

/// The time after which a tick thread with short runs is native, with a margin.
pub const WARM_UP_TIME: Duration = Duration::from_secs(12);

/// The jobs of the benchmarks, most of which take about 2 s natively.
pub const BENCHMARK_JOBS: [&str; 14] = [
    "background_job.c sort 900",
    "background_job.c sum 15000",
    "background_job.c copy 500",
    "background_job.c read 1000",
    "background_job.c random 1000",
    "background_job.c map 3000",
    "background_job.c table 100000",
    "background_job.cpp 500",
    "background_job.py 2500",
    "background_job.go 200",
    "GOMAXPROCS=2 background_job.go 200",
    "background_job.mjs 150",
    "BackgroundJob.java 200",
    "rayon-job-server 700",
];

const TIMEOUT: Duration = Duration::from_secs(120);

/// Builds the server of `command`: any environment variables, a file in `programs/` or a package, and all its
/// arguments but the port.
pub fn build_job_server(command: &str, port_number: u16, directory: &Path) -> Result<ProgramSpec> {
    let mut words = command.split(' ').filter(|word| !word.contains('='));
    let name = words.next().unwrap_or_default();
    let mut program = match name.contains('.') {
        true => build_program(name, &[], directory)?,
        false => build_package(name, "release", directory)?,
    };
    program.arguments.extend(words.map(String::from).chain([port_number.to_string()]));
    let variables = command.split(' ').filter_map(|word| word.split_once('='));
    program.environment.extend(variables.map(|(name, value)| (name.into(), value.into())));
    program.ports.push(Port { transport: Transport::Udp, number: port_number });
    Ok(program)
}

/// Returns a UDP port that is free now.
pub fn find_free_port() -> Result<u16> {
    Ok(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port())
}

/// What a player has seen between its request of a job and the result.
#[derive(Debug, Clone, Default)]
pub struct JobReport {
    /// The update with the result.
    pub update: String,
    /// The time from the last update before the request to that one.
    pub duration: Duration,
    /// The longest time between two updates.
    pub longest_gap: Duration,
}

impl std::fmt::Display for JobReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (job, gap) = (self.duration.as_millis(), self.longest_gap.as_secs_f64() * 1e3);
        write!(formatter, "job {job:5} ms, longest gap {gap:5.1} ms")
    }
}

/// The player of a job server, on some clock.
pub trait JobPlayer {
    /// Sends a datagram.
    fn send_text(&mut self, text: &str) -> Result<()>;

    /// Returns the next update, with the time of its arrival.
    fn receive_update(&mut self) -> Result<(String, Duration)>;

    /// Receives updates for `duration`.
    fn play_for(&mut self, duration: Duration) -> Result<()> {
        let (_, start_time) = self.receive_update()?;
        while self.receive_update()?.1 < start_time + duration {}
        Ok(())
    }

    /// Requests a job, and waits for its result.
    fn run_job(&mut self) -> Result<JobReport> {
        let get_job_count = |update: &str| update.split(' ').next().map(String::from);
        let (update, start_time) = self.receive_update()?;
        let job_count = get_job_count(&update);
        let mut report = JobReport { update, ..JobReport::default() };
        self.send_text("job")?;
        while get_job_count(&report.update) == job_count {
            let (update, time) = self.receive_update()?;
            let duration = time - start_time;
            ensure!(duration < TIMEOUT, "the job has not ended within {TIMEOUT:?}");
            let longest_gap = report.longest_gap.max(duration - report.duration);
            report = JobReport { update, duration, longest_gap };
        }
        Ok(report)
    }
}

/// A player in real time.
pub struct SocketPlayer {
    socket: UdpSocket,
    started_at: Instant,
    server: Option<Child>,
}

impl SocketPlayer {
    /// Joins the server at `address`, which may still be starting.
    pub fn join_server(address: SocketAddr) -> Result<Self> {
        Self::new(None)?.wait_for_server(address)
    }

    /// Joins a plain process of `program`, which ends with the player.
    pub fn start_native_server(program: &ProgramSpec) -> Result<Self> {
        let mut command = Command::new(&program.program);
        let server = command.args(&program.arguments).envs(program.environment.clone()).spawn()?;
        Self::new(Some(server))?
            .wait_for_server((Ipv4Addr::LOCALHOST, program.ports[0].number).into())
    }

    /// Returns the CPU time of the plain process, with a resolution of 10 ms.
    pub fn read_server_cpu_time(&self) -> Result<Duration> {
        let server = self.server.as_ref().context("the player has started no process")?;
        let status = std::fs::read_to_string(format!("/proc/{}/stat", server.id()))?;
        // The user and the system time are the 12th and the 13th field after the name.
        let fields = status.rsplit(") ").next().unwrap_or_default().split(' ');
        let tick_count = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
        Ok(Duration::from_millis(10 * tick_count))
    }

    /// Drops the updates that have arrived, whose times are unknown.
    pub fn skip_updates(&mut self) -> Result<()> {
        self.socket.set_nonblocking(true)?;
        while self.socket.recv(&mut [0]).is_ok() {}
        Ok(self.socket.set_nonblocking(false)?)
    }

    fn new(server: Option<Child>) -> Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        Ok(Self { socket, started_at: Instant::now(), server })
    }

    fn wait_for_server(self, address: SocketAddr) -> Result<Self> {
        self.socket.set_read_timeout(Some(Duration::from_millis(100)))?;
        while self
            .socket
            .send_to(b"join", address)
            .and_then(|_| self.socket.recv(&mut [0]))
            .is_err()
        {
            ensure!(self.started_at.elapsed() < TIMEOUT, "{address} sends no update");
        }
        self.socket.connect(address)?;
        self.socket.set_read_timeout(Some(TIMEOUT))?;
        Ok(self)
    }
}

impl JobPlayer for SocketPlayer {
    fn send_text(&mut self, text: &str) -> Result<()> {
        Ok(self.socket.send(text.as_bytes()).map(drop)?)
    }

    fn receive_update(&mut self) -> Result<(String, Duration)> {
        let mut buffer = [0; 64];
        let length = self.socket.recv(&mut buffer).context("receive an update")?;
        Ok((String::from_utf8(buffer[..length].into())?, self.started_at.elapsed()))
    }
}

impl Drop for SocketPlayer {
    fn drop(&mut self) {
        if let Some(server) = &mut self.server {
            _ = server.kill().and_then(|()| server.wait());
        }
    }
}
