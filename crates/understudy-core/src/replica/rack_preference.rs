//! Which of several spares becomes the backup. One outside the rack of the surviving member comes
//! first, since the failure of a rack that holds both members loses the match.

use std::task::Poll;

use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::spare::Spare;
use super::timeouts::RACK_PREFERENCE_TIMEOUT;
use crate::detector::PeerHealth;

/// Whether a usable spare can serve one choice now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Ready,
    /// It will probably be ready within a few round trips.
    Pending,
}

/// Returns whether a backup on `host` would outlast the rack of `survivor`. One on a draining host would not.
pub(super) fn is_separate_host(
    environment: &impl Environment,
    survivor: &HostIdentity,
    host: &HostIdentity,
) -> bool {
    host.rack != survivor.rack && !environment.is_draining(host.agent)
}

/// The state of one choice among the spares.
#[derive(Debug, Default)]
pub(super) struct RackPreference {
    /// The end of the wait for a pending spare in another rack.
    deadline: Option<HostTime>,
}

impl RackPreference {
    /// Returns the best ready one of `spares` for a backup of `survivor`. The choice is pending while
    /// only a pending spare would separate the members, for at most `RACK_PREFERENCE_TIMEOUT`.
    pub fn choose_spare<'a, E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        survivor: &HostIdentity,
        spares: impl Iterator<Item = (&'a Spare, Readiness)>,
    ) -> Poll<Option<&'a Spare>> {
        let environment = &*context.environment;
        let is_separate = |spare: &Spare| is_separate_host(environment, survivor, &spare.host);
        // A primary that suspects the winner of a vote too has probably lost packets itself.
        let is_survivor_suspected = environment.get_health(survivor.agent) == PeerHealth::Suspected;
        let mut has_pending_spare = false;
        let best = spares
            .filter_map(|(spare, readiness)| {
                // A suspected host has probably failed with the rack of the other member.
                has_pending_spare |= readiness == Readiness::Pending
                    && spare.is_responsive()
                    && is_separate(spare)
                    && (is_survivor_suspected
                        || environment.get_health(spare.host.agent) == PeerHealth::Alive);
                (readiness == Readiness::Ready).then_some(spare)
            })
            .min_by_key(|spare| (!is_separate(spare), !spare.is_ready, spare.was_placed_as_second));
        if has_pending_spare && best.is_some_and(|spare| spare.host.rack == survivor.rack) {
            let deadline = *self.deadline.get_or_insert(context.now + RACK_PREFERENCE_TIMEOUT);
            if !context.is_due(deadline) {
                return Poll::Pending;
            }
        }
        Poll::Ready(best)
    }
}
