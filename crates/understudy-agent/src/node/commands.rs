//! The commands that an operator gives to one replica on this host.

use std::time::Duration;

use understudy_core::replica::{Role, SignalCommand, SignalState};
use understudy_protocol::ids::MatchId;

use super::{COMMIT_POLL_INTERVAL, CommandError, Node};
use crate::clock::read_host_time;

/// How long one call waits for a commit. The caller then reads the record again, and retries.
const SIGNAL_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Logs `command` for the match, whose primary is on this host, and returns once that is committed.
    /// After [`CommandError::NotHosted`] or [`CommandError::Uncommitted`] it may still be delivered.
    /// The result is that of `Replica::get_stop_age`.
    pub async fn signal_match(
        &self,
        id: MatchId,
        command: SignalCommand,
    ) -> Result<Duration, CommandError> {
        let deadline = read_host_time() + SIGNAL_COMMIT_TIMEOUT;
        while read_host_time() < deadline {
            let state = self.host.get_mailbox(id).visit_replicas(Some(id), move |slots| {
                let replicas = slots.map(|slot| slot.replica);
                let primaries = replicas.filter(|replica| replica.get_role() == Role::Primary);
                let primary = primaries.max_by_key(|replica| replica.get_epoch())?;
                let (now, mut command) = (read_host_time(), command);
                if let (SignalCommand::TERMINATE, Some(image)) =
                    (command, &primary.get_program().image)
                {
                    command.number = image.stop_signal;
                }
                Some((primary.request_signal(now, command)?, primary.get_stop_age(now)))
            });
            let (state, stop_age) = state.await.ok_or(CommandError::NotHosted)?;
            match state {
                SignalState::Pending => tokio::time::sleep(COMMIT_POLL_INTERVAL).await,
                SignalState::Committed => return Ok(stop_age),
                SignalState::Refused => return Err(CommandError::TooManySignals),
            }
        }
        Err(CommandError::Uncommitted)
    }

    /// Makes the member of the match on this host record its end, without running the program. It
    /// refuses unless the program has exited, or the match has been frozen for `frozen_timeout`.
    pub async fn abort_match(
        &self,
        id: MatchId,
        frozen_timeout: Duration,
    ) -> Result<(), CommandError> {
        let is_accepted = self.host.get_mailbox(id).visit_replicas(Some(id), move |slots| {
            let members = slots.filter(|slot| slot.is_member_or_candidate());
            members.map(|slot| slot.replica.request_abort(frozen_timeout)).max()
        });
        let is_accepted = is_accepted.await.ok_or(CommandError::NotHosted)?;
        if is_accepted { Ok(()) } else { Err(CommandError::NotFrozen) }
    }
}
