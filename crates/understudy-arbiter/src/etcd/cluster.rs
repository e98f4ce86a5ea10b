//! The choice of a member for each request, and hedged resends.
//!
//! Requests go to the leader, so the loss of a follower costs nothing. A request that a follower
//! forwards to a dead leader is lost without an error, so resends run on a timer, and earlier
//! attempts stay open in case they are only slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tonic::{Code, Status};

use super::member::Member;
use super::messages::Method;
use crate::request::Rejection;

/// The time between probes that keep a channel connected and locate the leader.
/// 400 clients cause 100 status requests a second on each member.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// The number of hedge delays after which resends back off, and for which a leader that answers
/// probes can suppress them. With a delay of 100 ms it covers an election.
const FAST_HEDGE_COUNT: u32 = 6;

/// The initial wait after as many failures as there are members. It doubles with each such round.
const FAILURE_BACKOFF: Duration = Duration::from_millis(10);

/// The members of one etcd cluster.
pub(super) struct Cluster {
    members: Vec<Arc<Member>>,
    /// The index of the member that last answered first, or that last reported to be the leader.
    preferred_index: Arc<AtomicUsize>,
    /// Dropping it ends the tasks.
    _probe_tasks: JoinSet<()>,
}

impl Cluster {
    pub(super) fn start(members: Vec<Member>) -> Self {
        let members: Vec<_> = members.into_iter().map(Arc::new).collect();
        let preferred_index = Arc::new(AtomicUsize::new(fastrand::usize(..members.len())));
        let mut probe_tasks = JoinSet::new();
        for (index, member) in members.iter().enumerate() {
            probe_tasks.spawn(probe_periodically(member.clone(), index, preferred_index.clone()));
        }
        Self { members, preferred_index, _probe_tasks: probe_tasks }
    }

    pub(super) fn describe_endpoints(&self) -> String {
        let members = self.members.iter().map(|member| member.describe_last_failure());
        members.collect::<Vec<_>>().join("; ")
    }

    /// Sends a request until a member answers or rejects it. `create_request` receives whether the
    /// attempt is a resend.
    pub(super) async fn send_hedged<M: Method>(
        &self,
        hedge_delay: Duration,
        create_request: impl Fn(bool) -> M,
    ) -> Result<M::Response, Rejection> {
        let member_count = self.members.len();
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let first_member = &self.members[first_index];
        let mut leader_term = first_member.get_leader_term();
        let suppression_end = Instant::now() + hedge_delay * FAST_HEDGE_COUNT;
        let mut attempts = JoinSet::new();
        let (mut hedge_count, mut failure_count) = (0_u32, 0);
        let mut is_first_attempt_open = true;
        let mut index = first_index;
        loop {
            let member = self.members[index].clone();
            let request = create_request(hedge_count > 0 || failure_count > 0);
            attempts.spawn(async move { (index, member.send_request(request).await) });

            let delay = hedge_delay * (1 << hedge_count.saturating_sub(FAST_HEDGE_COUNT).min(3));
            tokio::select! {
                biased;
                Some(Ok((responder_index, result))) = attempts.join_next() => {
                    let status = match result {
                        Ok(response) => {
                            if responder_index != first_index {
                                self.preferred_index.store(responder_index, Ordering::Relaxed);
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
                        (is_first_attempt_open, leader_term) = (false, None);
                    }
                    failure_count += 1;
                    if failure_count % member_count == 0 {
                        let round = (failure_count / member_count - 1).min(5);
                        sleep(add_jitter(FAILURE_BACKOFF * (1 << round))).await;
                    }
                }
                () = wait_for_hedge(first_member, leader_term, delay, suppression_end) => {
                    hedge_count += 1;
                }
            }

            index = (index + 1) % member_count;
            // The first member is probably silent, and another attempt there would waste a delay.
            if index == first_index && is_first_attempt_open {
                index = (index + 1) % member_count;
            }
        }
    }
}

/// Returns when a resend is due: after `delay`, unless `member` confirms that it is still the
/// leader of `leader_term`. It then holds the request and is only slow, and a resend would add load.
async fn wait_for_hedge(
    member: &Member,
    leader_term: Option<u64>,
    delay: Duration,
    suppression_end: Instant,
) {
    loop {
        let deadline = Instant::now() + add_jitter(delay);
        if leader_term.is_none() || deadline > suppression_end {
            return sleep_until(deadline).await;
        }
        sleep(delay / 2).await;
        match timeout_at(deadline, member.probe_leader_term()).await {
            Ok(Ok(term)) if term == leader_term => {}
            _ => return sleep_until(deadline).await,
        }
    }
}

async fn probe_periodically(member: Arc<Member>, index: usize, preferred_index: Arc<AtomicUsize>) {
    loop {
        match timeout(PROBE_TIMEOUT, member.probe_leader_term()).await {
            Ok(Ok(leader_term)) => {
                if leader_term.is_some() {
                    preferred_index.store(index, Ordering::Relaxed);
                }
                sleep(add_jitter(PROBE_INTERVAL)).await;
            }
            Ok(Err(_)) => sleep(add_jitter(PROBE_TIMEOUT)).await,
            Err(_) => member.replace_channel(),
        }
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
