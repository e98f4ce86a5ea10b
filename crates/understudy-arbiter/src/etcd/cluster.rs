//! Hedged resends, and probes of the members.
//!
//! A request is resent at once after an election, and otherwise only if another member is much faster.
//! Earlier attempts stay open in case they are only slow.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::add_jitter;
use super::congestion::Congestion;
use super::identity::ClusterIdentity;
use super::loss::{Attempt, CheckResult, LossDetector};
use super::member::Member;
use super::messages::Method;
use super::route::Route;
use super::status::read_status;
use crate::request::Rejection;

/// The time between probes that keep a channel connected and locate the leader.
/// 400 clients cause 25 status requests a second on each member.
const PROBE_INTERVAL: Duration = Duration::from_secs(16);
/// Longer than the latency of an overloaded member, so that probes do not pile up there.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The least delay of the probes after an election or the loss of a member, so that claims go first.
/// A random delay of up to as much is added.
const REPROBE_DELAY: Duration = Duration::from_secs(2);

/// The least wait before a resend without an election, if the request went to the leader, which a check
/// proves to be alive, or if it is slow by nature.
const SLOW_RESEND_DELAY: Duration = Duration::from_millis(500);
/// The wait before a resend if no check succeeds. With half of it, a starved etcd may not recover.
const RESEND_TIMEOUT: Duration = Duration::from_secs(1);

/// The initial wait after as many failures as there are members. It doubles with each such round.
const FAILURE_BACKOFF: Duration = Duration::from_millis(10);

/// The member to which a request goes first.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Target {
    /// The leader, if it is known and answers. The loss of a follower then delays nothing.
    Leader,
    /// A follower, for a scan, whose work would delay the claims and heartbeats of the leader.
    Follower,
}

/// The state that requests and probes share.
struct Shared {
    route: Mutex<Route>,
    congestion: Congestion,
    identity: ClusterIdentity,
    /// Whether the latest probe of a member with a leader or a later refusal has shown the alarm `NOSPACE`.
    has_space_alarm: AtomicBool,
    /// Ends the wait of each member before its next probe.
    probe_request: Notify,
    /// Shortens that wait to `REPROBE_DELAY`.
    route_changed: Notify,
    election: Notify,
}

impl Shared {
    fn lock_route(&self) -> MutexGuard<'_, Route> {
        self.route.lock().unwrap()
    }

    fn record_term(&self, term: u64) {
        if self.lock_route().record_term(term) {
            self.announce_election();
        }
    }

    fn announce_election(&self) {
        self.election.notify_waiters();
        self.route_changed.notify_waiters();
    }
}

/// The members of one etcd cluster.
pub(super) struct Cluster {
    members: Vec<Arc<Member>>,
    shared: Arc<Shared>,
    /// Dropping it ends the tasks.
    _probe_tasks: JoinSet<()>,
}

impl Cluster {
    pub(super) fn start_probes(
        members: Vec<Member>,
        check_key: Vec<u8>,
        fleet_key: Option<Vec<u8>>,
    ) -> Self {
        let identity = ClusterIdentity::new(&members, check_key, fleet_key);
        let members: Vec<_> = members.into_iter().map(Arc::new).collect();
        let mut preference: Vec<_> = (0..members.len()).collect();
        fastrand::shuffle(&mut preference);
        let shared = Arc::new(Shared {
            route: Mutex::new(Route::new(preference)),
            congestion: Congestion::new(members.len()),
            identity,
            has_space_alarm: AtomicBool::new(false),
            probe_request: Notify::new(),
            route_changed: Notify::new(),
            election: Notify::new(),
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

    pub(super) fn has_space_alarm(&self) -> bool {
        self.shared.has_space_alarm.load(Ordering::Relaxed)
    }

    pub(super) fn describe_endpoints(&self) -> String {
        let members = self.members.iter().map(|member| member.describe_last_failure());
        members.collect::<Vec<_>>().join("; ")
    }

    /// Notes the `term` of a response that needed a leader.
    pub(super) fn record_term(&self, term: u64) {
        self.shared.record_term(term);
    }

    /// Finds the leader anew, since a cluster that has lost data may be in an earlier term.
    pub(super) fn forget_terms(&self) {
        self.shared.lock_route().forget_terms();
        self.shared.probe_request.notify_waiters();
    }

    /// Completes when this client next learns of an election.
    pub(super) fn wait_for_election(&self) -> Notified<'_> {
        self.shared.election.notified()
    }

    /// Sends a result of `create_request` until a member answers or rejects one.
    pub(super) async fn send_hedged<M: Method>(
        &self,
        target: Target,
        create_request: impl Fn() -> M,
    ) -> Result<M::Response, Rejection> {
        let shared = &*self.shared;
        let congestion = &shared.congestion;
        let first_index = match (target, shared.lock_route()) {
            (Target::Leader, route) => route.index,
            (Target::Follower, route) => route.select_follower(),
        };
        congestion.record_request(Instant::now());
        let mut attempts = JoinSet::new();
        let mut loss_detector = LossDetector::new(|index: usize| {
            check_member(self.members[index].clone(), self.shared.clone())
        });
        let mut failure_count = 0;
        let mut index = first_index;
        loop {
            let term = shared.lock_route().get_term();
            let is_follower = shared.lock_route().is_follower(index);
            let is_leader = shared.lock_route().is_leader(index);
            let other_indexes = shared.lock_route().rank_alternatives(index);
            let other_index = other_indexes[0];
            let has_known_follower = shared.lock_route().is_follower(other_index);
            let (member, request) = (self.members[index].clone(), create_request());
            // A call that times out meanwhile sends nothing, which sheds load.
            let send_delay =
                congestion.get_request_delay(Instant::now()).mul_f64(2.0 * fastrand::f64());
            let attempt_shared = self.shared.clone();
            attempts.spawn(async move {
                if !send_delay.is_zero() {
                    sleep(send_delay).await;
                }
                (index, term, attempt_shared.identity.send_request(&member, request).await)
            });

            let may_be_slow = is_leader || target == Target::Follower;
            let resend_delay = if may_be_slow { SLOW_RESEND_DELAY } else { Duration::ZERO };
            if congestion.is_stalled(Instant::now()) {
                shared.probe_request.notify_waiters();
            }
            let check = async {
                sleep(send_delay).await;
                let attempt = Attempt { term, other_indexes, has_known_follower, resend_delay };
                loss_detector.wait_for_loss(attempt).await
            };
            let (responder_index, request_term, result) = tokio::select! {
                biased;
                Some(Ok(outcome)) = attempts.join_next() => outcome,
                (checked_index, new_term) = check => {
                    // An election explains the silence of a follower.
                    if new_term <= term || !is_follower {
                        shared.lock_route().record_failure(index);
                    }
                    shared.lock_route().record_response(checked_index);
                    index = checked_index;
                    if new_term > term {
                        self.report_election(index, new_term).await;
                    }
                    continue;
                }
                () = sleep(send_delay + add_jitter(RESEND_TIMEOUT)) => {
                    shared.lock_route().record_failure(index);
                    index = other_index;
                    continue;
                }
            };
            let status = match result {
                Ok(response) => {
                    congestion.record_response();
                    shared.lock_route().record_response(responder_index);
                    if responder_index != first_index && target == Target::Leader {
                        self.change_route(responder_index);
                    }
                    return Ok(response);
                }
                Err(status) => status,
            };
            if !is_retryable(&status) {
                let mut cause = self.members[responder_index].describe_failure(&status);
                if status.message().contains("database space exceeded") {
                    shared.has_space_alarm.store(true, Ordering::Relaxed);
                    cause += "; compact and defragment etcd, and disarm its alarm NOSPACE";
                }
                return Err(Rejection(cause));
            }
            if is_leader_change(&status) {
                index = responder_index;
                self.report_election(index, request_term + 1).await;
            } else {
                shared.lock_route().record_failure(responder_index);
                index = shared.lock_route().select_alternative(responder_index);
            }
            failure_count += 1;
            if failure_count % self.members.len() == 0 {
                let round = (failure_count / self.members.len() - 1).min(5);
                sleep(add_jitter(FAILURE_BACKOFF * (1 << round))).await;
            }
        }
    }

    fn change_route(&self, index: usize) {
        self.shared.lock_route().index = index;
        self.shared.route_changed.notify_waiters();
    }

    /// Directs requests to the member `index`, and lets a caller that waits for an election cancel its
    /// request before it is resent.
    async fn report_election(&self, index: usize, term: u64) {
        self.change_route(index);
        if self.shared.lock_route().presume_term(term) {
            self.shared.announce_election();
        }
        tokio::task::yield_now().await;
    }
}

async fn check_member(member: Arc<Member>, shared: Arc<Shared>) -> CheckResult {
    match shared.identity.send_request(&member, shared.identity.create_check()).await {
        Ok(response) => CheckResult::Serving { term: response.header.raft_term },
        Err(status) if is_leader_change(&status) => CheckResult::LeaderChanged,
        Err(_) => CheckResult::Failed,
    }
}

async fn probe_periodically(member: Arc<Member>, index: usize, shared: Arc<Shared>) {
    loop {
        let route_changed = shared.route_changed.notified();
        let is_serving = timeout(PROBE_TIMEOUT, probe_member(&member, index, &shared)).await;
        let interval = if is_serving == Ok(true) { PROBE_INTERVAL } else { PROBE_RETRY_DELAY };
        let probe_request = shared.probe_request.notified();
        sleep(add_jitter(MIN_PROBE_INTERVAL + shared.congestion.get_probe_delay(Instant::now())))
            .await;
        let reprobe_delay = async {
            route_changed.await;
            sleep(REPROBE_DELAY.mul_f64(1.0 + fastrand::f64())).await;
        };
        tokio::select! {
            () = sleep(add_jitter(interval)) => {}
            () = probe_request => {}
            () = reprobe_delay => {}
        }
    }
}

/// Directs requests to `member` if it is the leader. Returns false if a request fails.
async fn probe_member(member: &Member, index: usize, shared: &Shared) -> bool {
    let Ok((status, latency)) = read_status(&shared.identity, member).await else {
        shared.lock_route().record_failure(index);
        return false;
    };
    shared.congestion.record_probe(index, latency, status.has_leader);
    if !status.has_leader {
        member.record_failure("no leader");
        return true;
    }
    if let Some(has_space_alarm) = status.has_space_alarm {
        shared.has_space_alarm.store(has_space_alarm, Ordering::Relaxed);
    }
    shared.lock_route().record_response(index);
    if let Some(term) = status.leader_term {
        // Requests that the election interrupts are resent to the member that this selects.
        shared.lock_route().record_leader(term, index);
        shared.record_term(term);
    }
    true
}

/// etcd fails the reads that wait at a member when that member learns of a new leader.
fn is_leader_change(status: &Status) -> bool {
    status.message().contains("leader changed")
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
        // The requests of this client get it only for the state of one member, such as that of a learner
        // from etcd 3.6 on.
        Code::FailedPrecondition => true,
        // etcd uses this code both for overload and for an exhausted quota.
        Code::ResourceExhausted => status.message().contains("too many requests"),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_the_refusal_of_a_learner_of_any_release_at_another_member() {
        for code in [Code::Unavailable, Code::FailedPrecondition] {
            assert!(is_retryable(&Status::new(code, "etcdserver: rpc not supported for learner")));
        }
        assert!(!is_retryable(&Status::permission_denied("etcdserver: permission denied")));
    }
}
