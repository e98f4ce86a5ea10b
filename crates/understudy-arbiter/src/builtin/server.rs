//! The built-in server. Each connection has its own task, and the database never waits for a
//! client, so a stopped client delays no other.

use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::Mode;
use tokio::net::{UnixListener, UnixSocket, UnixStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::database::Database;
use super::wire::{Connection, Request, Response, SocketAlias, receive_message, send_message};

/// The capacity of the request queue, and the largest commit group. A connection that finds the
/// queue full waits.
const QUEUE_CAPACITY: usize = 256;
const LISTEN_BACKLOG: u32 = 1024;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

type Job = (Request, oneshot::Sender<Response>);

/// The reason why the built-in server could not start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The database is unreadable, has another schema version, or is locked by another server.
    #[error("cannot open arbiter database {path}: {cause}")]
    Database {
        /// The path of the database.
        path: PathBuf,
        /// The error of SQLite, or the version mismatch.
        cause: String,
    },
    /// The socket could not be bound.
    #[error("cannot listen on arbiter socket {path}: {cause}")]
    Socket {
        /// The path of the socket.
        path: PathBuf,
        /// The error of the system call.
        cause: io::Error,
    },
}

/// Serves the database at `database_path` on a Unix socket of mode 0600, until the future is
/// dropped. It creates the database if it is absent, and replaces the socket of a dead server.
///
/// Run it in a process that does nothing else, so that stopping an agent does not stop it.
pub async fn serve_builtin(socket_path: &Path, database_path: &Path) -> Result<(), ServeError> {
    let database = Database::open_file(database_path).map_err(|error| ServeError::Database {
        path: database_path.to_owned(),
        cause: error.to_string(),
    })?;
    let listener = bind_listener(socket_path)
        .await
        .map_err(|cause| ServeError::Socket { path: socket_path.to_owned(), cause })?;
    let (queue, jobs) = mpsc::channel(QUEUE_CAPACITY);
    std::thread::spawn(move || execute_jobs(database, jobs));
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                while connections.try_join_next().is_some() {}
                let queue = queue.clone();
                connections.spawn(async move {
                    if let Err(error) = serve_connection(Connection::new(stream), queue).await {
                        tracing::debug!(%error, "arbiter connection closed");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an arbiter connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

async fn bind_listener(socket_path: &Path) -> io::Result<UnixListener> {
    let alias = SocketAlias::open_directory(socket_path)?;
    let is_socket = alias.path.symlink_metadata().is_ok_and(|file| file.file_type().is_socket());
    if is_socket
        && let Err(error) = UnixStream::connect(&alias.path).await
        && error.kind() == io::ErrorKind::ConnectionRefused
    {
        std::fs::remove_file(&alias.path)?;
    }
    let socket = UnixSocket::new_stream()?;
    // On Linux, bind creates the file with the mode of the socket, so it is never more permissive.
    rustix::fs::fchmod(&socket, Mode::RUSR | Mode::WUSR)?;
    socket.bind(&alias.path)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn serve_connection(mut connection: Connection, queue: mpsc::Sender<Job>) -> io::Result<()> {
    loop {
        let request = receive_message(&mut connection).await?;
        let (reply, response) = oneshot::channel();
        queue.send((request, reply)).await.map_err(io::Error::other)?;
        send_message(&mut connection, &response.await.map_err(io::Error::other)?).await?;
    }
}

/// Commits all waiting requests together, and answers them only after the commit.
fn execute_jobs(mut database: Database, mut jobs: mpsc::Receiver<Job>) {
    let mut group = Vec::new();
    while jobs.blocking_recv_many(&mut group, QUEUE_CAPACITY) > 0 {
        let (requests, replies): (Vec<_>, Vec<_>) = group.drain(..).unzip();
        let responses = database.execute_requests(&requests).unwrap_or_else(|error| {
            tracing::error!(%error, "arbiter database transaction failed");
            requests.iter().map(|_| Response::Failure(error.to_string())).collect()
        });
        for (reply, response) in replies.into_iter().zip(responses) {
            // A send fails only during shutdown.
            let _ = reply.send(response);
        }
    }
}
