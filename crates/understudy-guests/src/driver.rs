//! Checked players of a tick server, on real sockets.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{MissedTickBehavior, interval};
use understudy_protocol::program::Transport;

use crate::protocol::PlayerChecker;

/// A player sends no input while this many are pending, so that no UDP buffer overflows in a freeze.
const MAX_PENDING_INPUT_COUNT: u64 = 32;

enum Connection {
    Udp(UdpSocket),
    Tcp(TcpStream),
}

impl Connection {
    async fn connect_server(transport: Transport, address: SocketAddr) -> io::Result<Self> {
        if transport == Transport::Tcp {
            let stream = TcpStream::connect(address).await?;
            return stream.set_nodelay(true).and(Ok(Self::Tcp(stream)));
        }
        let socket = UdpSocket::bind((address.ip(), 0)).await?;
        socket.connect(address).await.and(Ok(Self::Udp(socket)))
    }

    async fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Udp(socket) => socket.send(bytes).await.map(drop),
            Self::Tcp(stream) => stream.write_all(bytes).await,
        }
    }

    async fn receive_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Udp(socket) => socket.recv(buffer).await,
            Self::Tcp(stream) => stream.read(buffer).await,
        }
    }
}

/// A player in a background task. It plays until it is dropped or sees a violation.
pub struct Player {
    transport: Transport,
    checker: watch::Receiver<PlayerChecker>,
    task: JoinHandle<Result<()>>,
}

impl Player {
    /// Connects to `address` on this machine, and sends an input in each `input_interval`.
    pub async fn join_server(
        transport: Transport,
        address: SocketAddr,
        input_interval: Duration,
    ) -> Result<Self> {
        let connection = Connection::connect_server(transport, address).await;
        let connection = connection.with_context(|| format!("cannot connect to {address}"))?;
        let (sender, checker) = watch::channel(PlayerChecker::default());
        let task = tokio::spawn(play_match(connection, input_interval, sender));
        Ok(Self { transport, checker, task })
    }

    /// Returns the number of updates so far.
    pub fn get_update_count(&self) -> u64 {
        self.checker.borrow().get_update_count()
    }

    /// Waits until `update_count` updates have arrived and every input that was sent before this call
    /// is applied. Returns the violation that ended the player, if any.
    pub async fn wait_for_updates(&mut self, update_count: u64, timeout: Duration) -> Result<()> {
        let (transport, sent_count) = (self.transport, self.checker.borrow().get_sent_count());
        let progress = self.checker.wait_for(|checker| {
            checker.get_update_count() >= update_count
                && checker.get_sent_count() - checker.count_pending_inputs() >= sent_count
        });
        let result = tokio::time::timeout(timeout, progress).await.map(|it| it.is_ok());
        match result {
            Ok(true) => Ok(()),
            Ok(false) => (&mut self.task).await?,
            Err(_) => Err(anyhow!(
                "expected {update_count} updates and {sent_count} inputs within {timeout:?}: {:?}",
                *self.checker.borrow()
            )),
        }
        .with_context(|| format!("a {transport:?} player failed"))
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn play_match(
    mut connection: Connection,
    input_interval: Duration,
    progress: watch::Sender<PlayerChecker>,
) -> Result<()> {
    let (mut checker, mut buffer) = (PlayerChecker::default(), [0; 4096]);
    let mut input_timer = interval(input_interval);
    input_timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            _ = input_timer.tick(), if checker.count_pending_inputs() < MAX_PENDING_INPUT_COUNT => {
                connection.send_bytes(checker.create_input().as_bytes()).await?;
            }
            result = connection.receive_bytes(&mut buffer) => {
                let length = result?;
                ensure!(length > 0, "the server closed the connection");
                checker.check_bytes(&buffer[..length])?;
                progress.send_replace(checker.clone());
            }
        }
    }
}
