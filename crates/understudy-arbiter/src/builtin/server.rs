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
use understudy_protocol::ids::Epoch;
use understudy_protocol::records::{MatchRecord, StoredRecord};

use super::database::Database;
use super::wire::{Connection, Request, Response, SocketAlias, receive_message, send_message};
use crate::guard::WITNESS_KEY_PREFIX;
use crate::request::{PROBE_KEY, Write};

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

/// Commits the waiting requests in two groups, and answers each group after its commit.
fn execute_jobs(mut database: Database, mut jobs: mpsc::Receiver<Job>) {
    let mut waiting = Vec::new();
    while jobs.blocking_recv_many(&mut waiting, QUEUE_CAPACITY) > 0 {
        let (claims, others) =
            waiting.drain(..).partition(|(request, _)| changes_only_members(request));
        execute_group(&mut database, claims, false);
        execute_group(&mut database, others, true);
    }
}

/// Returns whether `request` only replaces the members of running matches. It then needs no fsync: all
/// replicas are on this machine, so none outlives a write that a crash of the machine loses. The same
/// holds for the write probe that precedes a claim, and for the witness of an agent.
fn changes_only_members(request: &Request) -> bool {
    let is_claim = |write: &Write| {
        matches!(write, Write::Put { key, value } if key.starts_with(MatchRecord::KEY_PREFIX)
            && MatchRecord::decode_record(value).is_ok_and(|it| it.epoch > Epoch(1) && it.end.is_none()))
    };
    let is_volatile = |write: &Write| {
        is_claim(write)
            || write.get_key() == PROBE_KEY
            || write.get_key().starts_with(WITNESS_KEY_PREFIX)
    };
    matches!(request, Request::Batch(batch)
        if batch.transactions.iter().flat_map(|it| &it.writes).all(is_volatile))
}

fn execute_group(database: &mut Database, group: Vec<Job>, should_sync: bool) {
    if group.is_empty() {
        return;
    }
    let (requests, replies): (Vec<_>, Vec<_>) = group.into_iter().unzip();
    let responses = database.execute_requests(&requests, should_sync).unwrap_or_else(|error| {
        tracing::error!(%error, "arbiter database transaction failed");
        requests.iter().map(|_| Response::Failure(error.to_string())).collect()
    });
    for (reply, response) in replies.into_iter().zip(responses) {
        // A send fails only during shutdown.
        let _ = reply.send(response);
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::Revision;
    use understudy_protocol::records::{MatchEnd, MatchOutcome};
    use understudy_protocol::time::WallTime;

    use super::*;
    use crate::request::Batch;
    use crate::store::create_write;

    const RECORD: &[u8] = br#"{"version":1,"value":[
        [1,"duel",[["udp",7000]],{},"ab",2,true,false,3],2,
        [5,[6,"a","r1","10.0.0.1:1","10.0.0.1:2"]],[7,[8,"b","r2","10.0.0.2:1","10.0.0.2:2"]],
        "drift",0,0,null]}"#;

    #[test]
    fn every_write_but_a_change_of_members_needs_an_fsync() {
        let claim = MatchRecord::decode_record(RECORD).unwrap();
        let start = MatchRecord { epoch: Epoch(1), ..claim.clone() }.encode_record();
        let end = Some(MatchEnd::new(MatchOutcome::Lost, WallTime(0)));
        let end = MatchRecord { end, ..claim }.encode_record();
        let cases = [
            ("matches/b", Some(RECORD), true),
            ("matches/b", Some(&start[..]), false),
            ("matches/b", Some(&end[..]), false),
            ("matches/b", None, false),
            (PROBE_KEY, Some(&[]), true),
            ("witnesses/b", Some(&[]), true),
            ("hosts/b", Some(RECORD), false),
        ];
        for (key, value, expected) in cases {
            let writes = [("matches/a", Some(RECORD)), (key, value)];
            let transactions =
                writes.map(|(key, value)| create_write(key, Some(Revision(1)), Revision(1), value));
            let batch = Batch { transactions: transactions.into(), time_to_live: None };
            assert_eq!(changes_only_members(&Request::Batch(batch)), expected, "{key} {value:?}");
        }
    }
}
