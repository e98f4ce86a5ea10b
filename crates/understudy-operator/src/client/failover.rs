//! The choice of the agent that serves a request.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Response;
use hyper::body::Incoming;

use super::ClientError;
use super::transport::{ApiRequest, Transport};
use crate::api::{ErrorCode, PARTITION_NOTICE};

/// The time that an agent may leave a health probe unanswered before the request also goes to
/// the next agent. The earlier attempt continues, so a wrong suspicion costs one duplicate.
const HEDGE_TIMEOUT: Duration = Duration::from_millis(300);
/// The time that an agent may leave a health probe unanswered before its attempt is abandoned.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of agents that must fail to reach the arbiter or a host, or refuse the token, before the request
/// fails. One such agent may be partitioned from the rest of the cluster, or have another token.
const MAX_AGENT_ERROR_COUNT: usize = 2;
/// The same number if agents report a partition, which a whole rack may share.
const MAX_PARTITION_ERROR_COUNT: usize = 5;
/// The number of unreachable agents that an error message lists.
const MAX_REPORTED_FAILURE_COUNT: usize = 4;

fn should_try_next_agent(errors: &[ClientError]) -> bool {
    let other_errors = errors.iter().filter(|error| !error.to_string().contains(PARTITION_NOTICE));
    other_errors.count() < MAX_AGENT_ERROR_COUNT && errors.len() < MAX_PARTITION_ERROR_COUNT
}

/// The agents of a cluster, of which the one that answered last is tried first.
pub(super) struct EndpointSet {
    transport: Transport,
    addresses: Vec<SocketAddr>,
    preferred_index: AtomicUsize,
}

impl EndpointSet {
    pub(super) fn new(transport: Transport, mut addresses: Vec<SocketAddr>) -> Self {
        // Shuffling spreads clients over agents, and consecutive attempts over racks.
        fastrand::shuffle(&mut addresses);
        Self { transport, addresses, preferred_index: AtomicUsize::new(0) }
    }

    /// Returns a set that shares the connections of this one, and tries `address` first.
    pub(super) fn prefer_address(&self, address: SocketAddr) -> Self {
        let mut others = self.addresses.clone();
        others.retain(|other| *other != address);
        let mut endpoints = Self::new(self.transport.clone(), others);
        endpoints.addresses.insert(0, address);
        endpoints
    }

    /// Returns a set that shares the connections of this one, and has no agent but `address`.
    pub(super) fn select_address(&self, address: SocketAddr) -> Self {
        Self::new(self.transport.clone(), vec![address])
    }

    /// Sends `request` to one agent after another, until `receive` completes for a response.
    pub(super) async fn send_request<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        request: &ApiRequest,
        receive: impl Fn(Response<Incoming>) -> F,
    ) -> Result<T, ClientError> {
        let receive = &receive;
        let run_attempt = |index: usize| async move {
            let address = self.addresses[index];
            let exchange =
                async { receive(self.transport.send_request(address, request).await?).await };
            tokio::select! {
                result = exchange => (index, result),
                () = self.transport.wait_until_unresponsive(address, ABANDON_TIMEOUT) => {
                    (index, Err(ClientError::Unreachable(format!("{address}: no answer"))))
                }
            }
        };
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut indexes = (first_index..self.addresses.len()).chain(0..first_index).peekable();
        let mut attempts = FuturesUnordered::new();
        let mut failures = Vec::new();
        let mut agent_errors = Vec::new();
        let mut latest_address = self.addresses[first_index];
        loop {
            if let Some(index) = indexes.next() {
                latest_address = self.addresses[index];
                attempts.push(run_attempt(index));
            }
            let (index, result) = tokio::select! {
                outcome = attempts.next() => match outcome {
                    Some(outcome) => outcome,
                    None => break,
                },
                () = self.transport.wait_until_unresponsive(latest_address, HEDGE_TIMEOUT),
                    if indexes.peek().is_some() => continue,
            };
            match result {
                Err(ClientError::Unreachable(reason)) => failures.push(reason),
                Err(error)
                    if matches!(
                        error.get_code(),
                        Some(
                            ErrorCode::ArbiterUnavailable
                                | ErrorCode::HostUnavailable
                                | ErrorCode::Unauthorized
                        )
                    ) =>
                {
                    agent_errors.push(error);
                    if !should_try_next_agent(&agent_errors) {
                        // These agents may share a partition, so a retry starts with another.
                        self.preferred_index
                            .store((index + 1) % self.addresses.len(), Ordering::Relaxed);
                        break;
                    }
                }
                result => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    return result;
                }
            }
        }
        failures.truncate(MAX_REPORTED_FAILURE_COUNT);
        // The error of an agent that has accepted the token says more.
        agent_errors.sort_by_key(|error| error.get_code() != Some(ErrorCode::Unauthorized));
        Err(agent_errors.pop().unwrap_or_else(|| ClientError::Unreachable(failures.join("; "))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_further_agents_only_while_they_report_a_partition() {
        let count_attempts = |message: &str| {
            let mut errors = Vec::new();
            while should_try_next_agent(&errors) {
                errors.push(ErrorCode::HostUnavailable.create_error(message).into());
            }
            errors.len()
        };
        assert_eq!(["host a is down", PARTITION_NOTICE].map(count_attempts), [2, 5]);
    }
}
