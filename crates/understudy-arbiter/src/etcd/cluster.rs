//! The choice of a member for each request, and hedged resends.
//!
//! Requests go to the leader, so the loss of a follower costs nothing. A request that a follower
//! forwards to a dead leader is lost without an error, so resends run on a timer, and earlier
//! attempts stay open in case they are only slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::hedge_delay::HedgeDelay;
use super::member::Member;
use super::messages::Method;
use crate::request::Rejection;

/// The time between probes that keep a channel connected and locate the leader.
/// 400 clients cause 100 status requests a second on each member.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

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
    pub(super) fn start_probes(members: Vec<Member>) -> Self {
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

    /// Sends `request` until a member answers or rejects it.
    pub(super) async fn send_hedged<M: Method>(
        &self,
        hedge_delay: &HedgeDelay,
        request: M,
    ) -> Result<M::Response, Rejection> {
        let member_count = self.members.len();
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut attempts = JoinSet::new();
        let (mut hedge_count, mut failure_count) = (0_u32, 0);
        let mut is_first_attempt_open = true;
        let mut index = first_index;
        loop {
            let member = self.members[index].clone();
            let request = request.clone();
            let sent_at = Instant::now();
            attempts.spawn(async move { (index, sent_at, member.send_request(request).await) });

            let delay = add_jitter(hedge_delay.get_delay(Instant::now(), hedge_count));
            tokio::select! {
                biased;
                Some(Ok((responder_index, sent_at, result))) = attempts.join_next() => {
                    let status = match result {
                        Ok(response) => {
                            hedge_delay.record_response(sent_at, Instant::now());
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
                        is_first_attempt_open = false;
                    }
                    failure_count += 1;
                    if failure_count % member_count == 0 {
                        let round = (failure_count / member_count - 1).min(5);
                        sleep(add_jitter(FAILURE_BACKOFF * (1 << round))).await;
                    }
                }
                () = sleep(delay) => {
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
