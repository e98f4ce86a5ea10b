//! Signals between agents of release 0.1.0 and of this one, during an upgrade.
//!
//! Such an agent ignores the identifier of a signal and forwards none, so each attempt would deliver
//! it again. The arbiter therefore records the one attempt that may be made.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_core::replica::SignalCommand;
use understudy_operator::api::ErrorCode;
use understudy_protocol::compatibility::is_first_release;
use understudy_protocol::ids::{MatchId, SignalId};
use understudy_protocol::records::StoredRecord;

use super::error::{ApiResult, RequestError};
use super::host_table::AgentCondition;
use super::records::MatchView;
use super::signals::{ATTEMPT_TIMEOUT, accept_forwarded_signal, signal_member};
use super::{ApiState, POLL_INTERVAL};

/// Matches share this many records, so that none must be removed with its match.
const BUCKET_COUNT: u64 = 1_024;

/// The bound on the attempts in one record. The oldest is dropped.
const MAX_ATTEMPT_COUNT: usize = 1_024;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct SignalAttempts(Vec<SignalAttempt>);

impl StoredRecord for SignalAttempts {
    const KEY_PREFIX: &'static str = "signals/";
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct SignalAttempt {
    match_id: MatchId,
    signal_id: SignalId,
    /// A random number, by which the request that makes the attempt recognises it.
    request_id: u64,
    is_committed: bool,
}

impl SignalAttempt {
    fn new(match_id: MatchId, signal_id: SignalId) -> Self {
        Self { match_id, signal_id, request_id: fastrand::u64(..), is_committed: false }
    }

    /// Stores this attempt unless another request has one for the signal. Returns the stored attempt.
    async fn store_attempt(self, arbiter: &Arbiter) -> Result<Self, ArbiterError> {
        let name = format!("{:03x}", self.match_id.0 % BUCKET_COUNT);
        let mut stored = arbiter.get_record::<SignalAttempts>(&name).await?;
        loop {
            let (SignalAttempts(mut attempts), revision) =
                stored.map(|it| (it.value, it.revision)).unwrap_or_default();
            let is_same_signal =
                |it: &&mut Self| (it.match_id, it.signal_id) == (self.match_id, self.signal_id);
            match attempts.iter_mut().find(is_same_signal) {
                Some(known) if known.request_id != self.request_id || *known == self => {
                    return Ok(*known);
                }
                Some(known) => *known = self,
                None => attempts.push(self),
            }
            attempts.drain(..attempts.len().saturating_sub(MAX_ATTEMPT_COUNT));
            stored = arbiter.compare_and_swap(&name, revision, &SignalAttempts(attempts)).await?;
        }
    }
}

impl MatchView {
    /// Returns whether the members of the match run on agents of release 0.1.0.
    pub(super) fn is_on_first_release(&self) -> bool {
        let record = self.get_record();
        [&record.primary.host, &record.backup.host].into_iter().any(|host| {
            self.hosts.get_condition(host) != AgentCondition::Replaced
                && is_first_release(&self.hosts.0[&host.name].record.value.compatibility_class)
        })
    }
}

/// Gives `command` to a primary of release 0.1.0 at most once. It never fails with `Timeout`, which
/// would let a stop kill the program.
pub(super) async fn deliver_signal_once(
    state: &ApiState,
    mut view: MatchView,
    command: SignalCommand,
    frozen_timeout: Duration,
) -> ApiResult<()> {
    let (started_at, descriptor) = (Instant::now(), view.get_record().descriptor.clone());
    while view.hosts.get_condition(&view.get_record().primary.host) != AgentCondition::Live {
        view.require_running()?;
        if started_at.elapsed() >= frozen_timeout {
            let message = format!("the primary of match {} does not answer", descriptor.name);
            return Err(RequestError::new(ErrorCode::HostUnavailable, message));
        }
        sleep(POLL_INTERVAL).await;
        view = state.reread_match(&view).await?;
    }
    view.require_running()?;
    let attempt = SignalAttempt::new(descriptor.id, command.id);
    let mut stored = attempt.store_attempt(&state.arbiter).await?;
    if stored == attempt {
        match signal_member(state, &view, &view.get_record().primary, command).await {
            Ok(_) => {
                let committed = SignalAttempt { is_committed: true, ..attempt };
                // Without this write, a repeat of the command only reports an unknown outcome.
                if let Err(error) = committed.store_attempt(&state.arbiter).await {
                    tracing::warn!(name = descriptor.name, %error, "cannot record a signal");
                }
                return Ok(());
            }
            Err(error) if !error.has_code(ErrorCode::HostUnavailable) => return Err(error),
            Err(_) => {}
        }
    } else {
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        while !stored.is_committed && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            stored = attempt.store_attempt(&state.arbiter).await?;
        }
    }
    if stored.is_committed {
        return Ok(());
    }
    state.reread_match(&view).await?.require_running()?;
    let message = format!(
        "match {} may or may not have received signal {}, and its hosts of release 0.1.0 cannot \
         recognise a repeat; send the signal with a new key, or stop the match with a timeout of 0",
        descriptor.name, command.number
    );
    Err(RequestError::new(ErrorCode::Internal, message))
}

/// Handles the signal `number`, which an agent of release 0.1.0 has forwarded without its identifier.
/// Only those of a stop need none. That agent takes a `Conflict` in a stop as no error.
pub(super) async fn accept_anonymous_signal(
    state: &ApiState,
    view: &MatchView,
    number: u8,
) -> ApiResult<()> {
    let mut commands = [SignalCommand::TERMINATE, SignalCommand::KILL].into_iter();
    let command = commands.find(|command| command.number == number).ok_or_else(|| {
        RequestError::reject_request(format!(
            "an agent of release 0.1.0 could deliver signal {number} twice; send the request to an \
             upgraded agent"
        ))
    })?;
    accept_forwarded_signal(state, view, command).await?;
    let attempt = SignalAttempt::new(view.get_record().descriptor.id, command.id);
    if command == SignalCommand::KILL || attempt.store_attempt(&state.arbiter).await? == attempt {
        return Ok(());
    }
    let message = "the match has already received SIGTERM through an agent of release 0.1.0";
    Err(RequestError::new(ErrorCode::Conflict, message))
}

#[cfg(test)]
mod tests {
    use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};

    use super::*;

    async fn store_attempt(arbiter: &Arbiter, attempt: SignalAttempt) -> SignalAttempt {
        loop {
            match attempt.store_attempt(arbiter).await {
                Err(ArbiterError::Unavailable(_)) => {}
                result => return result.unwrap(),
            }
        }
    }

    #[tokio::test]
    async fn only_one_request_may_attempt_a_signal_and_the_others_see_its_commit() {
        let options = LocalEtcdOptions { member_count: 1, ..Default::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let arbiter = &Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        let attempts =
            [1, 1, 1 + BUCKET_COUNT].map(|id| SignalAttempt::new(MatchId(id), SignalId(7)));
        let stored =
            futures_util::future::join_all(attempts.map(|it| store_attempt(arbiter, it))).await;
        assert!(stored[0] == stored[1] && attempts[..2].contains(&stored[0]), "{stored:?}");
        assert_eq!(stored[2], attempts[2]);

        let committed = SignalAttempt { is_committed: true, ..stored[0] };
        store_attempt(arbiter, committed).await;
        let repeat = SignalAttempt::new(MatchId(1), SignalId(7));
        assert_eq!(store_attempt(arbiter, repeat).await, committed);
    }
}
