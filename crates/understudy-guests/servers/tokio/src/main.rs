//! The tick server in Rust, on a work-stealing tokio runtime. Its noise depends on hash seeds.

use std::collections::HashMap;
use std::error::Error;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Mutex;

const MODULUS: u64 = 1_000_000_007;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Udp(SocketAddr),
    Tcp(SocketAddr),
}

#[derive(Default)]
struct Player {
    writer: Option<OwnedWriteHalf>,
    input_count: u64,
    input_digest: u64,
}

type Players = Arc<Mutex<HashMap<Source, Player>>>;

async fn apply_input(players: &Players, source: Source, line: &str) {
    let Ok(value) = line.trim_end().parse::<u32>() else { return };
    let mut players = players.lock().await;
    let player = players.entry(source).or_default();
    player.input_count += 1;
    player.input_digest = (player.input_digest * 31 + u64::from(value)) % MODULUS;
}

async fn receive_datagrams(socket: Arc<UdpSocket>, players: Players) -> io::Result<()> {
    let mut buffer = [0; 64];
    loop {
        let (length, address) = socket.recv_from(&mut buffer).await?;
        let line = String::from_utf8_lossy(&buffer[..length]);
        apply_input(&players, Source::Udp(address), &line).await;
    }
}

async fn receive_stream(stream: TcpStream, players: Players) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let source = Source::Tcp(stream.peer_addr()?);
    let (reader, writer) = stream.into_split();
    players.lock().await.entry(source).or_default().writer = Some(writer);
    let mut lines = BufReader::new(reader).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        apply_input(&players, source, &line).await;
    }
    players.lock().await.remove(&source);
    Ok(())
}

async fn run_ticks(socket: Arc<UdpSocket>, players: Players) -> io::Result<()> {
    let (mut timer, mut state) = (tokio::time::interval(Duration::from_secs(1) / 30), 0);
    for tick in 1_u64.. {
        timer.tick().await;
        let create_noise = || RandomState::new().hash_one(SystemTime::now()) % MODULUS;
        let noise = tokio::task::spawn_blocking(create_noise).await?;
        state = (state * 31 + noise) % MODULUS;
        for (source, player) in players.lock().await.iter_mut() {
            let Player { writer, input_count: input_count @ 1.., input_digest } = player else {
                continue;
            };
            let update = format!("{tick} {noise} {state} {input_count} {input_digest}\n");
            match (source, writer) {
                (Source::Udp(address), _) => _ = socket.send_to(update.as_bytes(), *address).await,
                (_, Some(writer)) => _ = writer.write_all(update.as_bytes()).await,
                (_, None) => {}
            }
        }
    }
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let port: u16 = std::env::args().nth(1).ok_or("expected a port number")?.parse()?;
    let socket = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).await?);
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
    let players = Players::default();
    tokio::spawn(receive_datagrams(socket.clone(), players.clone()));
    tokio::spawn(run_ticks(socket, players.clone()));
    println!("ready");
    loop {
        tokio::spawn(receive_stream(listener.accept().await?.0, players.clone()));
    }
}
