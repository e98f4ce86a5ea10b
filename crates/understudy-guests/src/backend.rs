//! The backend of `programs/backend_client.c`.

use std::io;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use understudy_protocol::program::ProgramSpec;

use crate::build::build_program;

/// Builds the program that listens on `port_number` and connects to `backend_address` as `localhost`.
pub fn build_backend_client(
    port_number: u16,
    backend_address: SocketAddr,
    output_directory: &Path,
) -> Result<ProgramSpec> {
    let arguments = [&port_number.to_string(), "localhost", &backend_address.port().to_string()];
    let program = build_program("backend_client.c", &[], output_directory)?;
    Ok(ProgramSpec { arguments: arguments.map(String::from).into(), ..program })
}

/// An instruction for the program.
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub enum BackendCommand {
    /// Listen for players.
    Listen = b'l',
    /// Echo the bytes that follow.
    Echo = b'e',
    /// Discard the bytes that follow, then send one.
    Discard = b'd',
    /// Send bytes.
    Generate = b'g',
    /// Send numbered datagrams, and wait for the echo of each.
    SendDatagrams = b'u',
    /// Exit with a code.
    Exit = b'x',
}

impl BackendCommand {
    fn encode_bytes(self, count: usize) -> Vec<u8> {
        [&[self as u8][..], &(count as u32).to_le_bytes()].concat()
    }
}

/// The backend's end of a connection of the program.
#[derive(Debug)]
pub struct BackendConnection(pub TcpStream);

impl BackendConnection {
    /// Waits for the next connection.
    pub async fn accept_connection(listener: &TcpListener) -> io::Result<Self> {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true).map(|()| Self(stream))
    }

    /// Sends `command` with its `count`.
    pub async fn send_command(&mut self, command: BackendCommand, count: usize) -> io::Result<()> {
        self.0.write_all(&command.encode_bytes(count)).await
    }

    /// Has the program echo `payload`, and checks the result.
    pub async fn verify_echo(&mut self, payload: &[u8]) -> Result<()> {
        let request = [&BackendCommand::Echo.encode_bytes(payload.len()), payload].concat();
        let mut response = vec![0; payload.len()];
        let (mut reader, mut writer) = self.0.split();
        tokio::try_join!(writer.write_all(&request), reader.read_exact(&mut response))?;
        ensure!(response == payload, "the echo of {} bytes differs", payload.len());
        Ok(())
    }
}
