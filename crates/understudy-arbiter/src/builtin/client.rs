//! The client of the built-in server.

use std::io;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use tokio::net::UnixStream;
use understudy_protocol::ids::Revision;

use super::wire::{Connection, Request, Response, SocketAlias, receive_message, send_message};
use crate::guard::{CONTENT_KEY, Guard};
use crate::request::{
    Batch, BatchResult, Condition, Entry, Outcome, Rejection, Scan, ScanResult, Transaction,
};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct BuiltinClient {
    socket_path: PathBuf,
    /// At most one connection for each request that may be in flight. Each has passed `check_guard`.
    idle_connections: Mutex<Vec<Connection>>,
    /// The error of the latest attempt, if that failed.
    last_failure: Mutex<Option<io::Error>>,
}

impl BuiltinClient {
    pub(crate) fn new(socket_path: PathBuf) -> Self {
        Self { socket_path, idle_connections: Mutex::default(), last_failure: Mutex::default() }
    }

    pub(crate) async fn execute_batch(
        &self,
        mut batch: Batch,
        guard: Option<&Guard>,
    ) -> Result<Option<BatchResult>, Rejection> {
        let outcome_count = batch.transactions.len();
        if let Some(guard) = guard {
            add_guard(&mut batch, guard);
        }
        let mut result = match self.send_request(&Request::Batch(batch), guard).await {
            Some(Response::Batch(result)) => result,
            Some(response) => return Err(self.create_rejection(response)),
            None => return Ok(None),
        };
        let added_outcomes = result.outcomes.split_off(outcome_count.min(result.outcomes.len()));
        if let Some(guard) = guard {
            if !has_content(added_outcomes.first(), guard) {
                return Ok(None);
            }
            if let Some(Outcome::Written(revision)) = added_outcomes.get(1) {
                guard.record_witness_write(*revision);
            }
        }
        Ok(Some(result))
    }

    pub(crate) async fn scan_keys(
        &self,
        scan: Scan,
        guard: &Guard,
    ) -> Result<Option<ScanResult>, Rejection> {
        match self.send_request(&Request::Scan(scan), Some(guard)).await {
            Some(Response::Scan(result)) => Ok(Some(result)),
            Some(response) => Err(self.create_rejection(response)),
            None => Ok(None),
        }
    }

    pub(crate) fn describe_endpoint(&self) -> String {
        match &*self.last_failure.lock().unwrap() {
            Some(error) => format!("{}: {error}", self.socket_path.display()),
            None => format!("{}: no response", self.socket_path.display()),
        }
    }

    fn create_rejection(&self, response: Response) -> Rejection {
        Rejection(format!("{}: {}", self.socket_path.display(), describe_failure(response)))
    }

    /// Returns `None` if `guard` fails on a new connection.
    async fn send_request(&self, request: &Request, guard: Option<&Guard>) -> Option<Response> {
        loop {
            match self.attempt_request(request, guard).await {
                Ok(response) => {
                    *self.last_failure.lock().unwrap() = None;
                    return response;
                }
                Err(error) => *self.last_failure.lock().unwrap() = Some(error),
            }
            // The other connections lead to the same server process.
            self.idle_connections.lock().unwrap().clear();
            tokio::time::sleep(RECONNECT_INTERVAL).await;
        }
    }

    /// Cancellation closes the connection, so a late response never reaches another request.
    async fn attempt_request(
        &self,
        request: &Request,
        guard: Option<&Guard>,
    ) -> io::Result<Option<Response>> {
        let idle_connection = self.idle_connections.lock().unwrap().pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => {
                let alias = SocketAlias::open_directory(&self.socket_path)?;
                let mut connection = Connection::new(UnixStream::connect(&alias.path).await?);
                if let Some(guard) = guard
                    && !check_guard(&mut connection, guard).await?
                {
                    return Ok(None);
                }
                connection
            }
        };
        send_message(&mut connection, request).await?;
        let response = receive_message(&mut connection).await?;
        if guard.is_some() {
            self.idle_connections.lock().unwrap().push(connection);
        }
        Ok(Some(response))
    }
}

/// Makes the writes of `batch` depend on the content of `guard`. Appends a read of that content, and then the
/// write of the witness, if any.
fn add_guard(batch: &mut Batch, guard: &Guard) {
    let witness_key = guard.witness_key.as_ref().filter(|_| batch.writes_witness());
    batch.transactions.push(Transaction::create_read(CONTENT_KEY));
    batch.transactions.extend(witness_key.map(|key| Transaction::create_put(key, Vec::new())));
    for transaction in batch.transactions.iter_mut().filter(|it| !it.writes.is_empty()) {
        let (key, revision) = (CONTENT_KEY.to_owned(), guard.content_revision);
        transaction.conditions.push(Condition::Equal { key, revision });
    }
}

/// Returns whether `guard` holds at the server of `connection`. A server locks its database, so only a
/// new revision of the content can change the result while the connection lasts.
async fn check_guard(connection: &mut Connection, guard: &Guard) -> io::Result<bool> {
    let min_revision = guard.get_witness_revision();
    let keys = std::iter::once(CONTENT_KEY).chain(guard.witness_key.as_deref());
    let batch =
        Batch { transactions: keys.map(Transaction::create_read).collect(), time_to_live: None };
    send_message(connection, &Request::Batch(batch)).await?;
    match receive_message(connection).await? {
        Response::Batch(BatchResult { outcomes, .. }) => Ok(has_content(outcomes.first(), guard)
            && find_entry(outcomes.get(1)).map_or(Revision(0), |it| it.revision) >= min_revision),
        response => Err(io::Error::other(describe_failure(response))),
    }
}

fn has_content(outcome: Option<&Outcome>, guard: &Guard) -> bool {
    find_entry(outcome).is_some_and(|entry| entry.value == guard.content_value)
}

fn find_entry(outcome: Option<&Outcome>) -> Option<&Entry> {
    match outcome? {
        Outcome::Read(entry) => entry.as_ref(),
        Outcome::Written(_) => None,
    }
}

fn describe_failure(response: Response) -> String {
    match response {
        Response::Failure(cause) => cause,
        _ => "the response does not match the request".to_owned(),
    }
}
