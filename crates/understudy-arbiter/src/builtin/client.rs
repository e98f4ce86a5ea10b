//! The client of the built-in server.

use std::io;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use tokio::net::UnixStream;

use super::wire::{Connection, Request, Response, SocketAlias, receive_message, send_message};
use crate::request::{Batch, BatchResult, Rejection, Scan, ScanResult};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct BuiltinClient {
    socket_path: PathBuf,
    /// At most one connection for each request that may be in flight.
    idle_connections: Mutex<Vec<Connection>>,
    /// The error of the latest attempt, if that failed.
    last_failure: Mutex<Option<io::Error>>,
}

impl BuiltinClient {
    pub(crate) fn new(socket_path: PathBuf) -> Self {
        Self { socket_path, idle_connections: Mutex::default(), last_failure: Mutex::default() }
    }

    pub(crate) async fn execute_batch(&self, batch: Batch) -> Result<BatchResult, Rejection> {
        match self.send_request(&Request::Batch(batch)).await {
            Response::Batch(result) => Ok(result),
            response => Err(self.create_rejection(response)),
        }
    }

    pub(crate) async fn scan_keys(&self, scan: Scan) -> Result<ScanResult, Rejection> {
        match self.send_request(&Request::Scan(scan)).await {
            Response::Scan(result) => Ok(result),
            response => Err(self.create_rejection(response)),
        }
    }

    pub(crate) fn describe_endpoint(&self) -> String {
        match &*self.last_failure.lock().unwrap() {
            Some(error) => format!("{}: {error}", self.socket_path.display()),
            None => format!("{}: no response", self.socket_path.display()),
        }
    }

    fn create_rejection(&self, response: Response) -> Rejection {
        let cause = match response {
            Response::Failure(cause) => cause,
            _ => "the response does not match the request".to_owned(),
        };
        Rejection(format!("{}: {cause}", self.socket_path.display()))
    }

    async fn send_request(&self, request: &Request) -> Response {
        loop {
            match self.attempt_request(request).await {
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
    async fn attempt_request(&self, request: &Request) -> io::Result<Response> {
        let idle_connection = self.idle_connections.lock().unwrap().pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => {
                let alias = SocketAlias::open_directory(&self.socket_path)?;
                Connection::new(UnixStream::connect(&alias.path).await?)
            }
        };
        send_message(&mut connection, request).await?;
        let response = receive_message(&mut connection).await?;
        self.idle_connections.lock().unwrap().push(connection);
        Ok(response)
    }
}
