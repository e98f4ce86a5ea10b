//! Gives a match with two spares one outside the racks of its members.
//!
//! A second spare or a former member can be in any rack, and becomes the first spare after a failure.
//! It serves a failover meanwhile, but the loss of its rack would take a member too.

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, Rack};
use understudy_protocol::time::HostTime;

use crate::placement::Purpose;
use crate::replica::Replica;
use crate::replica::advance_context::AdvanceContext;
use crate::replica::environment::{Environment, TransferKind};
use crate::replica::spare::Spare;
use crate::replica::timeouts::RACK_SEARCH_INTERVAL;
use crate::replica::transfer::Transfer;

/// After failed copies to this many hosts, their racks count as unusable. The exclusion of one host
/// can end before the copy to another has timed out, so placement alone would alternate between them.
const MIN_FAILED_HOST_COUNT: usize = 2;

/// The bound on `Provisioning::failed_copy_hosts`.
const MAX_FAILED_HOST_COUNT: usize = 16;

impl Replica {
    /// Copies to a third rack, unless the spare on the host of `first_agent` is in one. Returns whether
    /// that is in progress. The new spare becomes the first once it is ready.
    pub(super) fn provide_third_rack_spare<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        first_agent: AgentId,
    ) -> bool {
        let mut spares = self.spares.spares.iter();
        if spares.any(|it| it.host.agent == first_agent && self.is_in_third_rack(&it.host)) {
            self.provisioning.next_rack_search_at = None;
            self.provisioning.failed_copy_hosts.clear();
            return false;
        }
        // A migration is about to change the racks of the members.
        if self.has_migration_target() {
            return false;
        }
        let is_suitable = |host: &HostIdentity| {
            self.is_in_third_rack(host) && !context.environment.is_draining(host.agent)
        };
        let mut spares = self.spares.spares.iter();
        if spares.any(|it| it.is_replaying() && it.is_responsive() && is_suitable(&it.host)) {
            self.cancel_transfer(context.environment);
            return true;
        }
        let pages = self.spares.find_pages(|spare| is_suitable(&spare.host));
        if let Some(transfer) = &self.provisioning.transfer {
            if transfer.kind == TransferKind::SecondSpare && transfer.has_started() {
                return false;
            }
            if transfer.kind == TransferKind::Background
                && is_suitable(&transfer.target.host)
                && (transfer.has_most_pages || !pages.is_some_and(Spare::has_most_pages))
            {
                return true;
            }
        }
        let pages_host = pages.map(|spare| spare.host.clone());
        if !context.is_due(self.get_earliest_copy_time())
            || (pages_host.is_none() && self.wait_for_paused_spare(context))
        {
            return false;
        }
        let Some(host) = pages_host.or_else(|| self.choose_third_rack_host(context)) else {
            return false;
        };
        self.cancel_transfer(context.environment);
        self.start_transfer(context, host, TransferKind::Background);
        true
    }

    /// Returns a host for a copy that becomes the first spare, so the limits of a second one do not apply.
    fn choose_third_rack_host<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<HostIdentity> {
        if Some(context.now) < self.provisioning.next_rack_search_at {
            return None;
        }
        let hosts = [&self.identity.host, &self.get_peer()?.host];
        let request = self.create_placement_request(context.now, Purpose::ThirdRackSpare, &hosts);
        let host = context.environment.choose_host(&request);
        // A search that fails has examined the whole fleet.
        if host.is_none() {
            self.record_failed_search(context.now);
        }
        host
    }

    fn record_failed_search(&mut self, now: HostTime) {
        self.is_status_stale |= self.provisioning.next_rack_search_at.is_none();
        self.provisioning.next_rack_search_at = Some(now + RACK_SEARCH_INTERVAL);
    }

    /// Notes that `transfer` has failed or stalled, although its target has not been judged as failed.
    pub(in crate::replica) fn record_failed_copy(&mut self, now: HostTime, transfer: &Transfer) {
        let host = &transfer.target.host;
        if !transfer.kind.is_queued() || !self.is_in_third_rack(host) {
            return;
        }
        let hosts = &mut self.provisioning.failed_copy_hosts;
        hosts.retain(|it| it.agent != host.agent);
        if hosts.len() == MAX_FAILED_HOST_COUNT {
            hosts.remove(0);
        }
        hosts.push(host.clone());
        if hosts.len() >= MIN_FAILED_HOST_COUNT {
            self.record_failed_search(now);
        }
    }

    /// Lists further `avoid_racks` for `purpose`. Each is repeated, so that it ranks below a rack with two replicas.
    pub(super) fn list_failing_racks(&self, purpose: Purpose) -> impl Iterator<Item = Rack> {
        let hosts = &self.provisioning.failed_copy_hosts;
        let should_avoid = hosts.len() >= MIN_FAILED_HOST_COUNT
            && matches!(purpose, Purpose::Spare | Purpose::SecondSpare);
        // Without its zone, a rack does not count against the other racks of that zone.
        let racks = hosts.iter().map(|host| Rack { name: host.rack.clone(), zone: None });
        racks.filter(move |_| should_avoid).flat_map(|rack| std::iter::repeat_n(rack, 3))
    }

    pub(super) fn has_migration_target(&self) -> bool {
        self.migration_plan.as_ref().is_some_and(|plan| plan.target.is_some())
    }

    /// Returns `spare_host` and `second_spare_host` for the status.
    ///
    /// `spare_host` tells operators that a repair is complete, so that a further rack may be stopped.
    /// A spare in the rack of a member therefore counts as the second, until a search for a third rack has failed.
    pub(in crate::replica) fn list_status_spare_hosts(&self) -> [Option<String>; 2] {
        let first = self.get_spare().filter(|location| location.is_ready);
        let awaits_third_rack = first.is_some_and(|it| !self.is_in_third_rack(&it.host))
            && self.provisioning.published_spare.is_some()
            && self.should_keep_second_spare()
            && self.provisioning.next_rack_search_at.is_none()
            && !self.has_migration_target();
        let locations = match awaits_third_rack {
            true => [None, first],
            false => [first, self.provisioning.published_second_spare.as_deref()],
        };
        locations.map(|location| location.map(|it| it.host.name.clone()))
    }
}
