//! The choice of a member for each request, and hedged resends.
//!
//! Requests go to the leader, so the loss of a follower costs nothing. A request to a dead leader is
//! lost without an error, but resends on a short timer would multiply the load of a leader that is
//! only slow. So a client that waits sends a follower one linearizable read, which completes when there
//! is a leader, and resends only if the term has changed. A long timer covers every other loss. Earlier
//! attempts stay open in case they are only slow.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::congestion::Congestion;
use super::hedge_delay::HedgeDelay;
use super::member::Member;
use super::messages::{Method, RangeRequest};
use crate::request::Rejection;

/// The time between probes that keep a channel connected and locate the leader.
/// 400 clients cause 25 status requests a second on each member.
const PROBE_INTERVAL: Duration = Duration::from_secs(16);
/// Longer than the latency of an overloaded member, so that probes do not pile up there.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The wait before the first check of the term, which is shorter than an election. It doubles after
/// each check that finds the same leader.
const TERM_CHECK_DELAY: Duration = Duration::from_millis(100);

/// The initial wait after as many failures as there are members. It doubles with each such round.
const FAILURE_BACKOFF: Duration = Duration::from_millis(10);

/// Where requests go first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Route {
    /// The member that last answered first, or that last reported to be the leader.
    index: usize,
    /// The latest term of which a member has reported to be the leader.
    term: u64,
}

/// The state that requests and probes share.
struct Shared {
    route: Mutex<Route>,
    congestion: Congestion,
    /// Ends the wait of each member before its next probe.
    probe_request: Notify,
}

/// The members of one etcd cluster.
pub(super) struct Cluster {
    members: Vec<Arc<Member>>,
    shared: Arc<Shared>,
    /// Dropping it ends the tasks.
    _probe_tasks: JoinSet<()>,
}

impl Cluster {
    pub(super) fn start_probes(members: Vec<Member>) -> Self {
        let members: Vec<_> = members.into_iter().map(Arc::new).collect();
        let shared = Arc::new(Shared {
            route: Mutex::new(Route { index: fastrand::usize(..members.len()), term: 0 }),
            congestion: Congestion::new(members.len()),
            probe_request: Notify::new(),
        });
        let mut probe_tasks = JoinSet::new();
        for (index, member) in members.iter().enumerate() {
            probe_tasks.spawn(probe_periodically(member.clone(), index, shared.clone()));
        }
        Self { members, shared, _probe_tasks: probe_tasks }
    }

    pub(super) fn count_requests(&self) -> u64 {
        self.members.iter().map(|member| member.get_request_count()).sum()
    }

    pub(super) fn describe_endpoints(&self) -> String {
        let members = self.members.iter().map(|member| member.describe_last_failure());
        members.collect::<Vec<_>>().join("; ")
    }

    /// Sends `request` until a member answers or rejects it.
    pub(super) async fn send_hedged<M: Method>(
        &self,
        hedge_delay: &HedgeDelay,
        request: M,
    ) -> Result<M::Response, Rejection> {
        let member_count = self.members.len();
        let Shared { route, congestion, probe_request } = &*self.shared;
        let Route { index: first_index, mut term } = *route.lock().unwrap();
        congestion.record_request(Instant::now());
        let mut attempts = JoinSet::new();
        let (mut hedge_count, mut failure_count) = (0_u32, 0);
        let mut is_first_attempt_open = true;
        let mut index = first_index;
        // While its attempt is open, the first member is probably silent.
        let select_next_index = |index: usize, is_first_attempt_open: bool| {
            let next_index = (index + 1) % member_count;
            let is_skipped = next_index == first_index && is_first_attempt_open;
            (next_index + usize::from(is_skipped)) % member_count
        };
        loop {
            let member = self.members[index].clone();
            let request = request.clone();
            // A call that times out meanwhile sends nothing, which sheds load.
            let send_delay =
                congestion.get_request_delay(Instant::now()).mul_f64(2.0 * fastrand::f64());
            attempts.spawn(async move {
                if !send_delay.is_zero() {
                    sleep(send_delay).await;
                }
                (index, Instant::now(), member.send_request(request).await)
            });

            let delay = send_delay + add_jitter(hedge_delay.get_delay(Instant::now(), hedge_count));
            if congestion.is_stalled(Instant::now()) {
                probe_request.notify_waiters();
            }
            let next_index = select_next_index(index, is_first_attempt_open);
            let election = async {
                sleep(send_delay).await;
                wait_for_election(&self.members[next_index], term).await
            };
            tokio::select! {
                            biased;
                            Some(Ok((responder_index, sent_at, result))) = attempts.join_next() => {
                                let status = match result {
                                    Ok(response) => {
                                        congestion.record_response();
                                        hedge_delay.record_response(sent_at, Instant::now());
                                        if responder_index != first_index {
                                            route.lock().unwrap().index = responder_index;
            probe_request.notify_waiters();
                                        }
                                        return Ok(response);
                                    }
                                    Err(status) => status,
                                };
                                if !is_retryable(&status) {
                                    let member = &self.members[responder_index];
                                    return Err(Rejection(member.describe_failure(&status)));
                                }
                                if responder_index == first_index {
                                    is_first_attempt_open = false;
                                }
                                failure_count += 1;
                                if failure_count % member_count == 0 {
                                    let round = (failure_count / member_count - 1).min(5);
                                    sleep(add_jitter(FAILURE_BACKOFF * (1 << round))).await;
                                }
                            }
                            new_term = election => term = new_term,
                            () = sleep(delay) => {
                                hedge_count += 1;
                            }
                        }
            index = select_next_index(index, is_first_attempt_open);
        }
    }
}

/// Returns a later term than `term` once `member` knows of a leader in one. `term` is 0 if unknown.
async fn wait_for_election(member: &Member, term: u64) -> u64 {
    // The key is outside every prefix that a record has.
    let request = RangeRequest { key: vec![0], count_only: true, ..Default::default() };
    let mut delay = TERM_CHECK_DELAY;
    loop {
        sleep(add_jitter(delay)).await;
        match member.send_request(request.clone()).await {
            Ok(response) if response.header.raft_term > term => return response.header.raft_term,
            Err(status) if status.message().contains("leader changed") => return term + 1,
            _ => delay = delay.saturating_mul(2),
        }
    }
}

async fn probe_periodically(member: Arc<Member>, index: usize, shared: Arc<Shared>) {
    loop {
        let sent_at = Instant::now();
        let interval = match timeout(PROBE_TIMEOUT, member.probe_status()).await {
            Ok(Ok(status)) => {
                shared.congestion.record_probe(index, sent_at.elapsed(), status.leader != 0);
                let mut route = shared.route.lock().unwrap();
                // A deposed leader may still report its old term.
                if let Some(term) = status.get_leader_term().filter(|&term| term >= route.term) {
                    *route = Route { index, term };
                }
                PROBE_INTERVAL
            }
            _ => PROBE_RETRY_DELAY,
        };
        let probe_request = shared.probe_request.notified();
        sleep(add_jitter(MIN_PROBE_INTERVAL + shared.congestion.get_probe_delay(Instant::now())))
            .await;
        // Either outcome starts the next probe.
        _ = timeout(add_jitter(interval), probe_request).await;
    }
}

fn is_retryable(status: &Status) -> bool {
    match status.code() {
        // tonic reports transport errors with several of these codes.
        Code::Unavailable
        | Code::DeadlineExceeded
        | Code::Cancelled
        | Code::Aborted
        | Code::Internal
        | Code::Unknown => true,
        // etcd uses this code both for overload and for an exhausted quota.
        Code::ResourceExhausted => status.message().contains("too many requests"),
        _ => false,
    }
}

/// Scales `duration` by 0.9 to 1.1, so that clients that saw the same failure drift apart.
fn add_jitter(duration: Duration) -> Duration {
    duration.mul_f64(0.9 + 0.2 * fastrand::f64())
}
