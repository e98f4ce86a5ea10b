//! Finds out whether a request that has no response is lost.
//!
//! A request to a dead member, or one that is forwarded to a dead leader, is lost without an error.
//! Resends on a short timer would multiply the load of a cluster that is only slow. So a client that
//! waits checks other members with a linearizable read, which completes when there is a leader.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::add_jitter;

/// The wait before another member is checked. With the detection of a failure before it, it ends no
/// later than the shortest election.
const CHECK_DELAY: Duration = Duration::from_millis(50);
/// The wait between further checks.
const CHECK_INTERVAL: Duration = Duration::from_millis(225);
/// Without an election, a request is resent only once it has taken this many times as long as a check.
const CHECK_LATENCY_FACTOR: u32 = 4;

/// The result of a linearizable read at a member.
#[derive(Debug, Clone, Copy)]
pub(super) enum CheckResult {
    /// The member serves, with a leader of this term.
    Serving {
        term: u64,
    },
    LeaderChanged,
    Failed,
}

/// One transmission of a request.
pub(super) struct Attempt {
    /// The term that the client knew at the time.
    pub term: u64,
    /// The members to check, the best first.
    pub other_indexes: Vec<usize>,
    /// Whether the first of them is known not to be the leader. Any other may have died as the leader.
    pub has_known_follower: bool,
    /// The least wait before the request counts as lost without an election.
    pub resend_delay: Duration,
}

/// The checks for all attempts of one request. A member has at most one in progress.
pub(super) struct LossDetector<F> {
    check_member: F,
    /// Each yields its member index, its attempt's term, its latency and its result.
    checks: JoinSet<(usize, u64, Duration, CheckResult)>,
    pending_indexes: Vec<usize>,
}

impl<F, Check> LossDetector<F>
where
    F: Fn(usize) -> Check,
    Check: Future<Output = CheckResult> + Send + 'static,
{
    pub fn new(check_member: F) -> Self {
        Self { check_member, checks: JoinSet::new(), pending_indexes: Vec::new() }
    }

    /// Returns the index and the term of a member, once it shows that `attempt` is probably lost.
    pub async fn wait_for_loss(&mut self, attempt: Attempt) -> (usize, u64) {
        let Attempt { term, mut other_indexes, has_known_follower, resend_delay } = attempt;
        let started_at = Instant::now();
        let mut check_at = started_at + add_jitter(CHECK_DELAY);
        let mut silence_timeout = if has_known_follower { CHECK_INTERVAL } else { Duration::ZERO };
        loop {
            let next_index = other_indexes.iter().find(|it| !self.pending_indexes.contains(it));
            let (index, check_term, latency, result) = tokio::select! {
                biased;
                Some(Ok(outcome)) = self.checks.join_next() => outcome,
                () = sleep_until(check_at), if next_index.is_some() => {
                    next_index.into_iter().for_each(|&index| self.start_check(index, term));
                    check_at = Instant::now() + silence_timeout;
                    continue;
                }
                else => std::future::pending().await,
            };
            self.pending_indexes.retain(|&pending_index| pending_index != index);
            match result {
                CheckResult::Serving { term: new_term } if new_term > term => {
                    return (index, new_term);
                }
                // The check of an earlier attempt may report the election that has ended that attempt.
                _ if check_term < term => {}
                CheckResult::LeaderChanged => return (index, term + 1),
                CheckResult::Failed => {
                    other_indexes.retain(|&other_index| other_index != index);
                    check_at = Instant::now();
                }
                CheckResult::Serving { .. } => {
                    let least_wait = resend_delay.saturating_sub(started_at.elapsed());
                    let wait = least_wait.max(latency * CHECK_LATENCY_FACTOR);
                    if wait <= CHECK_INTERVAL {
                        sleep(wait).await;
                        return (index, term);
                    }
                    (check_at, silence_timeout) = (Instant::now() + CHECK_INTERVAL, CHECK_INTERVAL);
                }
            }
        }
    }

    fn start_check(&mut self, index: usize, term: u64) {
        let (check, sent_at) = ((self.check_member)(index), Instant::now());
        self.pending_indexes.push(index);
        self.checks.spawn(async move {
            let result = check.await;
            (index, term, sent_at.elapsed(), result)
        });
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::timeout;

    use super::CheckResult::{Failed, LeaderChanged, Serving};
    use super::*;

    const TERM: u64 = 5;
    const NEVER: u64 = 3_600_000;

    /// Checks members 0 and 1, each of which gives its result from a time in milliseconds on. Returns
    /// the loss, its time in milliseconds, and the members that were checked.
    async fn detect_loss(
        has_known_follower: bool,
        members: [(u64, CheckResult); 2],
    ) -> ((usize, u64), u128, Vec<usize>) {
        let (started_at, checked_indexes) = (Instant::now(), RefCell::new(Vec::new()));
        let mut detector = LossDetector::new(|index: usize| {
            checked_indexes.borrow_mut().push(index);
            async move {
                sleep_until(started_at + Duration::from_millis(members[index].0)).await;
                members[index].1
            }
        });
        let resend_delay = Duration::from_millis(500);
        let attempt =
            Attempt { term: TERM, other_indexes: vec![0, 1], has_known_follower, resend_delay };
        let loss = timeout(Duration::from_secs(1), detector.wait_for_loss(attempt)).await.unwrap();
        (loss, started_at.elapsed().as_millis(), checked_indexes.take())
    }

    #[tokio::test(start_paused = true)]
    async fn one_check_of_a_follower_reports_the_election_at_once() {
        let result = detect_loss(true, [(120, LeaderChanged), (120, LeaderChanged)]).await;
        assert_eq!(result, ((0, TERM + 1), 120, vec![0]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_leader_or_a_failed_check_does_not_delay_the_report() {
        for (has_known_follower, first) in [(false, (NEVER, Failed)), (true, (0, Failed))] {
            let result = detect_loss(has_known_follower, [first, (120, LeaderChanged)]).await;
            assert_eq!(result, ((1, TERM + 1), 120, vec![0, 1]));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_follower_delays_the_report_by_one_interval() {
        let members = [(NEVER, Failed), (120, Serving { term: TERM + 2 })];
        let (loss, milliseconds, _) = detect_loss(true, members).await;
        assert_eq!(loss, (1, TERM + 2));
        assert!((270..=282).contains(&milliseconds), "{milliseconds} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn without_an_election_the_request_is_lost_only_after_the_resend_delay() {
        let (loss, milliseconds, indexes) =
            detect_loss(true, [(0, Serving { term: TERM }); 2]).await;
        assert_eq!((loss, milliseconds), ((0, TERM), 500));
        assert!(!indexes.contains(&1), "{indexes:?}");
    }
}
