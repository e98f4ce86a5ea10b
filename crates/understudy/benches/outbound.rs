//! Measures the latency and the throughput of an outbound connection at its backend, for the same
//! program as a plain process and as a match, in alternation.
//!
//! `cargo bench -p understudy --bench outbound`

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use understudy_bench::report::distribution::Distribution;
use understudy_guests::backend::{BackendCommand, BackendConnection, build_backend_client};
use understudy_launcher::{LocalCluster, LocalClusterOptions};
use understudy_operator::ApiClient;
use understudy_operator::api::StartMatchRequest;

const PORT_NUMBER: u16 = 24_000;
const RUN_COUNT: usize = 3;
const REQUEST_BYTES: usize = 100;
const TRANSFER_BYTES: usize = 128 << 20;
/// The pauses between requests, each with the number of samples.
const REQUEST_SERIES: [(Duration, usize); 3] =
    [(Duration::ZERO, 2_000), (Duration::from_millis(23), 300), (Duration::from_millis(1_510), 10)];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::new(env!("CARGO_BIN_EXE_understudy"), directory.path())?;
    let options =
        LocalClusterOptions { gateway_count: 1, is_attached: true, ..LocalClusterOptions::new(3) };
    cluster.start_processes(&options).await?;
    let client = cluster.create_client()?;
    for run in 1..=RUN_COUNT {
        measure_program(&format!("direct-{run}"), None, directory.path()).await?;
        measure_program(&format!("match-{run}"), Some(&client), directory.path()).await?;
    }
    Ok(cluster.stop_processes()?)
}

/// Runs the program as a match of the cluster of `client`, or else as a plain process.
async fn measure_program(name: &str, client: Option<&ApiClient>, directory: &Path) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    let program = build_backend_client(PORT_NUMBER, address, directory)?;
    let run_program = async {
        let Some(client) = client else {
            let mut command = tokio::process::Command::new(&program.program);
            let output = command.args(&program.arguments).kill_on_drop(true).output().await?;
            ensure!(output.status.success(), "the program failed: {output:?}");
            return Ok(());
        };
        let request = StartMatchRequest {
            name: name.into(),
            program: program.program.clone(),
            arguments: program.arguments.clone(),
            tcp_ports: vec![PORT_NUMBER],
            destinations: vec![format!("localhost:{}", address.port()).parse()?],
            ..StartMatchRequest::default()
        };
        Ok(client.start_match(&request).await.map(drop)?)
    };
    let run_backend = async {
        let mut connection = BackendConnection::accept_connection(&listener).await?;
        connection.send_command(BackendCommand::Listen, 0).await?;
        measure_connection(name, &mut connection).await?;
        Ok(connection.send_command(BackendCommand::Exit, 0).await?)
    };
    tokio::try_join!(run_program, run_backend).map(drop)
}

async fn measure_connection(name: &str, connection: &mut BackendConnection) -> Result<()> {
    let mut payload = vec![0; TRANSFER_BYTES];
    fastrand::fill(&mut payload);
    for (pause, sample_count) in REQUEST_SERIES {
        let mut samples = Vec::new();
        for request in payload.chunks(REQUEST_BYTES).take(sample_count) {
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            let started_at = Instant::now();
            connection.verify_echo(request).await?;
            samples.push(started_at.elapsed().as_secs_f64() * 1e3);
        }
        let Distribution { p50_ms, p99_ms, .. } = Distribution::summarize_samples(samples);
        println!("{name}: round trip after {pause:?}: p50 {p50_ms:.3} ms, p99 {p99_ms:.3} ms");
    }

    let print_rate = |direction: &str, started_at: Instant| {
        let rate = (TRANSFER_BYTES >> 20) as f64 / started_at.elapsed().as_secs_f64();
        println!("{name}: {direction}: {rate:.0} MiB/s");
    };
    let started_at = Instant::now();
    connection.verify_echo(&payload).await?;
    print_rate("echo, each way", started_at);

    let started_at = Instant::now();
    connection.send_command(BackendCommand::Discard, TRANSFER_BYTES).await?;
    connection.0.write_all(&payload).await?;
    connection.0.read_u8().await?;
    print_rate("to the program", started_at);

    let started_at = Instant::now();
    connection.send_command(BackendCommand::Generate, TRANSFER_BYTES).await?;
    connection.0.read_exact(&mut payload).await?;
    print_rate("from the program", started_at);
    Ok(())
}
