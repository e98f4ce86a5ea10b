//! Why replicas leave their hosts, and how the host of this one accounts for it.
//!
//! Besides the requests of its driver, a replica leaves a host that cannot reach the arbiter, and one that
//! a newer copy of its match needs. A primary also replaces a follower that is crowded.

use std::time::Duration;

use understudy_protocol::ids::{Epoch, ReplicaId, Revision};
use understudy_protocol::records::{HostIdentity, Member};
use understudy_protocol::replication::Departure;
use understudy_protocol::time::HostTime;

use super::host_choice::HostSearch;
use crate::detector::PeerHealth;
use crate::placement::planner::{Replacement, list_crowded_followers, list_other_hosts};
use crate::placement::{Purpose, Rank};
use crate::replica::advance_context::AdvanceContext;
use crate::replica::environment::Environment;
use crate::replica::{Replica, Role};
use crate::transfer::{IncomingTransfer, TransferKind};

/// The longest interval between the checks for crowded members and for the isolation of the local host.
/// Jitter shortens it by up to half, since all matches of a host find the same at once.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The time after which a primary withdraws the move of a crowded member, unless its copy is under way.
const MOVE_TIMEOUT: Duration = Duration::from_secs(2);

/// The time in which a learner that players wait for becomes a member. No request makes it leave earlier.
const PROMOTION_TIME: Duration = Duration::from_secs(2);

/// The time for which a replica tries to leave after a new copy of its match has arrived at its host.
const DISPLACEMENT_TIME: Duration = Duration::from_secs(1);

/// The request of the driver that this replica leave.
#[derive(Debug)]
struct Request {
    departure: Departure,
    /// What the node is asked for. A migration without a host has none until the next advance.
    plan: Option<Departure>,
    /// The revision of the record for which `plan` was made.
    planned_revision: Revision,
    /// Whether the host that `plan` names has come to precede this replica in the record, and this replica is
    /// neither the primary nor the backup. A relocation is also complete once another move has made it obsolete.
    is_complete: bool,
}

/// The replacement of a crowded follower.
#[derive(Debug)]
struct Move {
    replica: ReplicaId,
    departure: Departure,
    /// When it was planned, or its copy was last under way.
    advanced_at: HostTime,
}

#[derive(Debug, Default)]
pub(super) struct Departures {
    requested: Option<Request>,
    is_isolated: bool,
    displaced_until: HostTime,
    promoted_by: HostTime,
    /// Its rank while it is a learner.
    learner_rank: Option<Rank>,
    /// The epoch and the sequence number of the latest transfer to this replica.
    latest_transfer: (Epoch, u64),
    planned_move: Option<Move>,
    next_check_at: HostTime,
}

fn can_stay(environment: &impl Environment, host: &HostIdentity) -> bool {
    environment.get_health(host.agent) != PeerHealth::Failed && !environment.is_draining(host.agent)
}

impl Replica {
    /// Returns how the local host accounts for this replica.
    pub fn get_rank(&self) -> Rank {
        match self.node.get_configuration().find_member_index(self.get_id()) {
            Some(index) => Rank::from_index(index),
            None => self.transfers.departures.learner_rank.unwrap_or(Rank::Spare),
        }
    }

    /// Returns whether its memory is in the published load, and its match keeps two members without it.
    pub fn can_yield_to_repair(&self) -> bool {
        match self.get_rank() {
            Rank::Primary | Rank::Backup => self.list_members().len() > 2,
            Rank::Spare => true,
            Rank::SecondSpare => false,
        }
    }

    /// Notes that `transfer` has created this replica, or begins to replace its process.
    pub fn record_incoming_transfer(&mut self, now: HostTime, transfer: &IncomingTransfer) {
        let departures = &mut self.transfers.departures;
        departures.latest_transfer = (transfer.epoch, transfer.sequence);
        departures.learner_rank = Some(match transfer.kind {
            TransferKind::Start | TransferKind::Foreground => Rank::Backup,
            TransferKind::Background | TransferKind::Staging => Rank::Spare,
            TransferKind::SecondSpare => Rank::SecondSpare,
        });
        if !transfer.kind.is_queued() {
            departures.promoted_by = now + PROMOTION_TIME;
        }
    }

    /// Returns whether `transfer` was sent before the latest that this replica has accepted.
    pub(crate) fn is_transfer_obsolete(&self, transfer: &IncomingTransfer) -> bool {
        (transfer.epoch, transfer.sequence) <= self.transfers.departures.latest_transfer
    }

    /// Makes this replica leave, since its primary has sent a new copy to this host and so has dropped it.
    /// It asks, because that copy may be a late one, and this replica a member again. With a process it
    /// offers itself instead, since a new primary does not know the learners of its predecessor.
    pub(crate) fn request_retirement(&mut self, now: HostTime) {
        if !self.has_process() {
            self.transfers.departures.displaced_until = now + DISPLACEMENT_TIME;
        }
        self.node.request_record();
        self.apply_departure(now);
    }

    pub(in crate::replica) fn set_departure(
        &mut self,
        now: HostTime,
        departure: Option<Departure>,
    ) {
        let requested = &mut self.transfers.departures.requested;
        if requested.as_ref().map(|request| &request.departure) != departure.as_ref() {
            *requested = departure.map(|departure| Request {
                plan: Some(departure.clone()).filter(|it| *it != Departure::Migration(None)),
                departure,
                planned_revision: Revision(0),
                is_complete: false,
            });
            self.apply_departure(now);
        }
    }

    /// Returns whether the requested migration has given this replica a later index in the record, or is
    /// obsolete. Either completes it like a removal.
    pub fn has_exchanged_index(&self) -> bool {
        self.transfers.departures.requested.as_ref().is_some_and(|request| request.is_complete)
    }

    fn advance_request<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some(request) = self.transfers.departures.requested.as_ref() else { return };
        let configuration = self.node.get_configuration();
        let index = configuration.find_member_index(self.get_id());
        let name = request.plan.as_ref().and_then(Departure::get_host_name);
        let target =
            configuration.members.iter().enumerate().find(|it| Some(&*it.1.host.name) == name);
        let has_passed = target.zip(index).is_some_and(|(target, index)| target.0 < index);
        let is_obsolete = match (&request.departure, index, target) {
            (Departure::Relocation(name), Some(index), None)
                if request.planned_revision != configuration.revision =>
            {
                let host = context.environment.find_host(name);
                host.is_some_and(|host| self.is_more_crowded(index, &host))
            }
            _ => false,
        };
        // The target may have had to take over instead of becoming the backup. This member then needs another one.
        let is_complete = request.is_complete || (has_passed && index != Some(1)) || is_obsolete;
        let can_choose_target = request.departure == Departure::Migration(None)
            || request.plan.as_ref() != Some(&request.departure)
            || has_passed;
        let is_target_lost = name.is_some()
            && (has_passed || target.is_none_or(|it| !can_stay(context.environment, &it.1.host)));
        // The free host may have taken a further member meanwhile.
        let revision = configuration.revision;
        let is_outdated = name.is_none() && request.planned_revision != revision;
        let needs_plan = can_choose_target
            && !is_complete
            && (request.plan.is_none() || is_target_lost || is_outdated);
        let plan = needs_plan.then(|| self.plan_migration(context, index));
        if let Some(request) = &mut self.transfers.departures.requested {
            (request.is_complete, request.planned_revision) = (is_complete, revision);
            request.plan = plan.or(request.plan.take());
        }
    }

    /// Returns whether the members would be separated less well if the one with `index` moved to `host`.
    fn is_more_crowded(&self, index: usize, host: &HostIdentity) -> bool {
        let hosts: Vec<_> = self.list_members().iter().map(|member| &member.host).collect();
        let other_hosts = &list_other_hosts(&hosts, index);
        !Replacement::new(Rank::from_index(index), hosts[index], other_hosts)
            .allows_host(host, other_hosts)
    }

    /// Returns how the member with `index` leaves if no host is named: for a copy that is no more crowded, or
    /// else by an exchange with a spare. One of two members accepts any host, as in a drain.
    fn plan_migration<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        index: Option<usize>,
    ) -> Departure {
        let hosts: Vec<_> = self.list_members().iter().map(|member| &member.host).collect();
        let (Some(index @ (0 | 1)), [_, _, spare_hosts @ ..]) = (index, &hosts[..]) else {
            return Departure::Migration(None);
        };
        let staying_hosts = &list_other_hosts(&hosts, index);
        let search = HostSearch {
            descriptor: &self.descriptor,
            purpose: Purpose::Replacement(Replacement::new(
                Rank::Backup,
                hosts[index],
                staying_hosts,
            )),
            staying_hosts,
            excluded_hosts: &hosts,
        };
        if self.transfers.hosts.choose_host(context.now, context.environment, &search).is_some() {
            return Departure::Migration(None);
        }
        let environment = &*context.environment;
        let target = (spare_hosts.iter().filter(|host| can_stay(environment, host)))
            .min_by_key(|host| environment.is_isolated(host.agent, self.descriptor.arbiter_shard));
        match target {
            Some(host) => Departure::Relocation(host.name.clone()),
            None => Departure::Drain,
        }
    }

    fn apply_departure(&mut self, now: HostTime) {
        let departures = &self.transfers.departures;
        let departure = if now < departures.displaced_until {
            Some(&Departure::Eviction)
        } else if now < departures.promoted_by && self.get_role() == Role::Learner {
            None
        } else {
            let isolation = departures.is_isolated.then_some(&Departure::Migration(None));
            let request = departures.requested.as_ref().filter(|request| !request.is_complete);
            request.and_then(|request| request.plan.as_ref()).or(isolation)
        };
        if departure != self.get_departure() {
            self.node.set_departure(departure.cloned());
        }
    }

    pub(super) fn update_departures<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        let now = context.now;
        if now >= self.transfers.departures.next_check_at {
            let transfers = &mut self.transfers;
            transfers.departures.next_check_at =
                now + CHECK_INTERVAL.mul_f32(0.5 + transfers.random.f32() / 2.0);
            self.transfers.departures.is_isolated = self.should_leave_host(context.environment);
            if self.get_role() != Role::Learner {
                self.transfers.departures.learner_rank = Some(self.get_rank().max(Rank::Spare));
            }
            if self.transfers.departures.planned_move.is_none()
                && self.get_epoch() > Epoch(0)
                && self.node.can_move_member()
            {
                let members = &self.node.get_configuration().members;
                (self.transfers.hosts.exempt_host)
                    .take_if(|name| members.iter().all(|member| member.host.name != *name));
                self.transfers.departures.planned_move = self.plan_move(context);
            }
        }
        if self.transfers.departures.is_isolated {
            self.transfers.departures.is_isolated = self.should_leave_host(context.environment);
        }
        self.advance_request(context);
        self.apply_departure(now);
        self.advance_move(now);
    }

    /// Returns whether this member cannot claim an epoch or change the members, and another can.
    fn should_leave_host(&self, environment: &impl Environment) -> bool {
        let is_isolated = |member: &Member| {
            environment.is_isolated(member.host.agent, self.descriptor.arbiter_shard)
        };
        is_isolated(self.node.get_identity())
            // A new learner is on such a host only because there is no other.
            && (self.get_role() != Role::Learner || self.transfers.departures.is_isolated)
            && self.execution.metadata.status.exit_status.is_none()
            && !self.list_members().iter().all(is_isolated)
    }

    /// Returns the move of a follower after which the match survives more failures of racks and zones.
    fn plan_move<E: Environment>(&self, context: &mut AdvanceContext<'_, E>) -> Option<Move> {
        let (members, chooser) = (self.list_members(), &self.transfers.hosts);
        let member_hosts: Vec<&HostIdentity> = members.iter().map(|it| &it.host).collect();
        let mut followers = list_crowded_followers(&member_hosts);
        followers
            .retain(|&(index, _)| Some(&members[index].host.name) != chooser.exempt_host.as_ref());
        let migration = followers.iter().find_map(|&(index, replacement)| {
            let staying_hosts = &list_other_hosts(&member_hosts, index);
            let staged_host = (self.transfers.get_staged_host())
                .filter(|host| replacement.allows_host(host, staying_hosts));
            let search = HostSearch {
                descriptor: &self.descriptor,
                purpose: Purpose::Replacement(replacement),
                staying_hosts,
                excluded_hosts: &member_hosts,
            };
            let host = (staged_host.cloned())
                .or_else(|| chooser.choose_host(context.now, context.environment, &search))?;
            Some((index, Departure::Relocation(host.name)))
        });
        let (index, departure) = migration.or_else(|| {
            let surplus = followers.iter().find(|(_, it)| it.should_remove_copy())?;
            Some((surplus.0, Departure::Eviction))
        })?;
        tracing::debug!(
            name = self.descriptor.name,
            host = members[index].host.name,
            ?departure,
            "member is crowded"
        );
        Some(Move { replica: members[index].replica, departure, advanced_at: context.now })
    }

    fn advance_move(&mut self, now: HostTime) {
        let departures = &mut self.transfers.departures;
        let Some(planned) = &mut departures.planned_move else { return };
        let configuration = self.node.get_configuration();
        let is_target = |it: &Member| Some(&*it.host.name) == planned.departure.get_host_name();
        let mut learners =
            self.node.list_peers().chain(self.node.get_copy_request().map(|it| &it.target));
        if learners.any(is_target) {
            planned.advanced_at = now;
        }
        drop(learners);
        if configuration.find_member_index(planned.replica).is_none() {
            // The next crowded member follows once the primary has dropped this one.
            (departures.planned_move, departures.next_check_at) = (None, now + MOVE_TIMEOUT / 4);
        } else if now - planned.advanced_at > MOVE_TIMEOUT
            || configuration
                .members
                .iter()
                .any(|it| Some(&*it.host.name) == planned.departure.get_host_name())
            || configuration.get_primary() != self.node.get_identity()
        {
            departures.planned_move = None;
        } else {
            self.node.request_replacement(now, planned.replica, &planned.departure);
        }
    }
}
