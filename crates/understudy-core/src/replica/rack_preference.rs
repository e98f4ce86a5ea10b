//! Which of several spares becomes the backup. One outside the zone of the surviving member comes
//! first, then one outside its rack, since the failure of a domain that holds both members loses the match.

use std::cmp::Reverse;
use std::task::Poll;

use understudy_protocol::records::{HostIdentity, Separation};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::spare::Spare;
use super::timeouts::{MAX_RACK_PREFERENCE_ALLOWANCE, RACK_PREFERENCE_TIMEOUT};
use crate::detector::PeerHealth;

/// Whether a usable spare can serve one choice now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Ready,
    /// It will probably be ready within a few round trips.
    Pending,
}

/// Returns the separation of a backup on `host` from `survivor`. One on a draining host would outlast no failure.
pub(super) fn get_lasting_separation(
    environment: &impl Environment,
    survivor: &HostIdentity,
    host: &HostIdentity,
) -> Separation {
    match environment.is_draining(host.agent) {
        true => Separation::SameRack,
        false => host.get_separation(survivor),
    }
}

/// Returns whether a backup on `host` would outlast the rack of `survivor`.
pub(super) fn is_separate_host(
    environment: &impl Environment,
    survivor: &HostIdentity,
    host: &HostIdentity,
) -> bool {
    get_lasting_separation(environment, survivor, host) > Separation::SameRack
}

/// The state of one choice among the spares.
#[derive(Debug, Default)]
pub(super) struct RackPreference {
    /// The start of the wait for a pending spare in another rack.
    started_at: Option<HostTime>,
    /// The latest time in that wait at which such a spare fetched content.
    fetching_at: Option<HostTime>,
}

impl RackPreference {
    /// Returns the best ready one of `spares` for a backup of `survivor`. The choice is pending while
    /// a pending spare would separate the members better, for at most `RACK_PREFERENCE_TIMEOUT`.
    /// A fetch of content by that spare, or a long step, adds up to `MAX_RACK_PREFERENCE_ALLOWANCE`.
    pub fn choose_spare<'a, E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        survivor: &HostIdentity,
        spares: impl Iterator<Item = (&'a Spare, Readiness)>,
    ) -> Poll<Option<&'a Spare>> {
        let environment = &*context.environment;
        let get_separation =
            |spare: &Spare| get_lasting_separation(environment, survivor, &spare.host);
        // A primary that suspects the winner of a vote too has probably lost packets itself.
        let is_survivor_suspected = environment.get_health(survivor.agent) == PeerHealth::Suspected;
        let (mut pending_separation, mut is_fetching) = (Separation::SameRack, false);
        let best = spares
            .filter_map(|(spare, readiness)| {
                let progress = spare.get_progress();
                // A suspected host has probably failed with the rack of the other member.
                let is_pending = readiness == Readiness::Pending
                    && spare.is_responsive()
                    && get_separation(spare) > Separation::SameRack
                    && (is_survivor_suspected
                        || environment.get_health(spare.host.agent) == PeerHealth::Alive);
                if is_pending {
                    pending_separation = pending_separation.max(get_separation(spare));
                }
                is_fetching |= is_pending
                    && progress
                        .and_then(|it| it.get_acknowledgement())
                        .is_some_and(|it| it.is_fetching_content);
                (readiness == Readiness::Ready).then_some(spare)
            })
            .min_by_key(|spare| {
                (Reverse(get_separation(spare)), !spare.is_ready, spare.was_placed_as_second)
            });
        if best.is_some_and(|spare| spare.host.get_separation(survivor) < pending_separation) {
            let started_at = *self.started_at.get_or_insert(context.now);
            if is_fetching {
                self.fetching_at =
                    Some(context.now.min(started_at + MAX_RACK_PREFERENCE_ALLOWANCE));
            }
            // The times of one long step differ between hosts in proportion to its length.
            let step_time = best.and_then(Spare::get_progress).map(|it| it.get_running_duration());
            let step_end =
                started_at + (step_time.unwrap_or_default() / 2).min(MAX_RACK_PREFERENCE_ALLOWANCE);
            if !context.is_due(
                self.fetching_at.unwrap_or(started_at).max(step_end) + RACK_PREFERENCE_TIMEOUT,
            ) {
                return Poll::Pending;
            }
        }
        Poll::Ready(best)
    }
}
