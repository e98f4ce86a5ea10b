//! The choice of a member for each request, and hedged resends.
//!
//! Requests go to the leader, so the loss of a follower costs nothing. A request to a dead leader is
//! lost without an error, but resends on a short timer would multiply the load of a leader that is
//! only slow. So a client that waits asks the other members for their status, which is cheap, and
//! resends when one of them has become the leader. A long timer covers every other loss. Earlier
//! attempts stay open in case they are only slow.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::congestion::Congestion;
use super::hedge_delay::HedgeDelay;
use super::member::Member;
use super::messages::Method;
use crate::request::Rejection;

/// The time between probes that keep a channel connected and locate the leader.
/// 400 clients cause 25 status requests a second on each member.
const PROBE_INTERVAL: Duration = Duration::from_secs(16);
/// Longer than the latency of an overloaded member, so that probes do not pile up there.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The bounds of the time between probes while a request waits. It is an eighth of the wait so far.
const MIN_URGENT_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_URGENT_PROBE_INTERVAL: Duration = Duration::from_millis(200);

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

/// The members of one etcd cluster.
pub(super) struct Cluster {
    members: Vec<Arc<Member>>,
    route: watch::Sender<Route>,
    congestion: Arc<Congestion>,
    /// For each member, ends the wait before its next probe.
    probe_requests: Vec<Arc<Notify>>,
    /// Dropping it ends the tasks.
    _probe_tasks: JoinSet<()>,
}

impl Cluster {
    pub(super) fn start_probes(members: Vec<Member>) -> Self {
        let members: Vec<_> = members.into_iter().map(Arc::new).collect();
        let route = watch::Sender::new(Route { index: fastrand::usize(..members.len()), term: 0 });
        let probe_requests: Vec<Arc<Notify>> = members.iter().map(|_| Arc::default()).collect();
        let congestion = Arc::new(Congestion::new(members.len()));
        let mut probe_tasks = JoinSet::new();
        for (index, (member, request)) in members.iter().zip(&probe_requests).enumerate() {
            probe_tasks.spawn(probe_periodically(
                member.clone(),
                index,
                route.clone(),
                request.clone(),
                congestion.clone(),
            ));
        }
        Self { members, route, congestion, probe_requests, _probe_tasks: probe_tasks }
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
        let mut route_changes = self.route.subscribe();
        let mut route = *route_changes.borrow();
        let first_index = route.index;
        let started_at = Instant::now();
        self.congestion.record_request(started_at);
        let mut attempts = JoinSet::new();
        let (mut hedge_count, mut failure_count) = (0_u32, 0);
        let mut is_first_attempt_open = true;
        let mut index = first_index;
        loop {
            let member = self.members[index].clone();
            let request = request.clone();
            // A call that times out meanwhile sends nothing, which sheds load.
            let send_delay =
                self.congestion.get_delay(Instant::now()).mul_f64(2.0 * fastrand::f64());
            attempts.spawn(async move {
                if !send_delay.is_zero() {
                    sleep(send_delay).await;
                }
                (index, Instant::now(), member.send_request(request).await)
            });

            let delay = send_delay + add_jitter(hedge_delay.get_delay(Instant::now(), hedge_count));
            // The first leader that a client learns of is no news if the request went there.
            let is_new_route = |new: &Route| {
                *new != route && (new.index != index || (route.term != 0 && new.term != route.term))
            };
            let route_change =
                async { route_changes.wait_for(is_new_route).await.map(|new_route| *new_route) };
            tokio::select! {
                biased;
                Some(Ok((responder_index, sent_at, result))) = attempts.join_next() => {
                    let status = match result {
                        Ok(response) => {
                            self.congestion.record_response();
                            hedge_delay.record_response(sent_at, Instant::now());
                            if responder_index != first_index {
                                self.route.send_modify(|route| route.index = responder_index);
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
                Ok(new_route) = route_change => {
                    (route, index) = (new_route, new_route.index);
                    continue;
                }
                () = sleep(delay) => {
                    hedge_count += 1;
                }
                never = self.request_probes(index, started_at) => match never {},
            }

            index = (index + 1) % member_count;
            // The first member is probably silent, and another attempt there would waste a delay.
            if index == first_index && is_first_attempt_open {
                index = (index + 1) % member_count;
            }
        }
    }

    /// Has each member but `silent_index` probed repeatedly, for a request that began at `started_at`.
    async fn request_probes(&self, silent_index: usize, started_at: Instant) -> Infallible {
        loop {
            let interval = started_at.elapsed() / 8;
            sleep(add_jitter(interval.clamp(MIN_URGENT_PROBE_INTERVAL, MAX_URGENT_PROBE_INTERVAL)))
                .await;
            let others =
                self.probe_requests.iter().enumerate().filter(|(index, _)| *index != silent_index);
            others.for_each(|(_, request)| request.notify_waiters());
        }
    }
}

async fn probe_periodically(
    member: Arc<Member>,
    index: usize,
    route: watch::Sender<Route>,
    probe_request: Arc<Notify>,
    congestion: Arc<Congestion>,
) {
    loop {
        let sent_at = Instant::now();
        let interval = match timeout(PROBE_TIMEOUT, member.probe_leader_term()).await {
            Ok(Ok(leader_term)) => {
                congestion.record_probe(index, sent_at.elapsed());
                // A deposed leader may still report its old term.
                route.send_if_modified(|route| match leader_term {
                    Some(term) if term >= route.term => {
                        std::mem::replace(route, Route { index, term }) != *route
                    }
                    _ => false,
                });
                PROBE_INTERVAL
            }
            _ => PROBE_RETRY_DELAY,
        };
        let delay = congestion.get_delay(Instant::now());
        if !delay.is_zero() {
            sleep(add_jitter(delay)).await;
        }
        // Either outcome starts the next probe.
        _ = timeout(add_jitter(interval), probe_request.notified()).await;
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
