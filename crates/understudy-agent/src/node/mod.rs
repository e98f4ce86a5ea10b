//! The data plane of one host, and the operations that the operator API performs on it.

mod commands;
mod data_loss;
mod drain_report;
mod errors;
mod eviction;
mod live_files;
mod migration;
mod rebalancer;
mod results;
mod start_timeout;
mod startup;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::replica::{Replica, ReplicaEvent, Role, StartRequest};
use understudy_network::udp::get_shard_index;
use understudy_protocol::ids::{Epoch, MatchId, Step};
use understudy_protocol::overload::OverloadReport;
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::{HostIdentity, MatchDescriptor, MatchRecord, MatchStatus};
use understudy_protocol::spare::SpareMode;
use understudy_protocol::token::generate_random_bytes;

pub use self::errors::{CommandError, StartError};
pub(crate) use self::live_files::{ExportReport, ExportRequest};
use crate::clock::{read_host_time, read_wall_time};
use crate::host::Host;
use crate::load::Usage;
use crate::mailbox::{Command, SlotView, collect_from_replicas};
use crate::membership::Membership;
use crate::spare_pool::HostedProcess;
use crate::status_publisher::{announce_status, write_first_status};

/// The time in which a request that found this host removed has finished recording losses.
const LOSS_RECORDING_DELAY: Duration = Duration::from_secs(10);

/// The time between reads of the records of a host's matches. After an outage of the arbiter, all hosts read at once.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(20);

const PEER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The use of a match process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReplicaRole {
    /// The member that sends to the players.
    Primary,
    /// The first follower in the record.
    Backup,
    /// The third or fourth member.
    FurtherFollower,
    /// A learner: a replica that gets the log, and is no member.
    Candidate,
    /// A process that only holds pages.
    Spare,
}

impl ReplicaRole {
    /// Returns whether the record of the match names a replica in this role.
    pub fn is_member(self) -> bool {
        matches!(self, Self::Primary | Self::Backup | Self::FurtherFollower)
    }
}

/// One match process on this host.
#[derive(Debug, Clone)]
pub struct ReplicaSummary {
    /// The match.
    pub id: MatchId,
    /// The name of the match.
    pub name: String,
    /// The use of the process.
    pub role: ReplicaRole,
    /// The latest epoch that it knows.
    pub epoch: Epoch,
    /// Whether it is a primary that can release output, or a follower that does not suspect its primary.
    pub is_protected: bool,
    /// Whether it is a member whose record the arbiter has lost, so that its match cannot fail over.
    pub is_record_lost: bool,
    /// Whether it is a primary with a third member or staged pages.
    pub is_staged: bool,
    /// For a primary, the hosts of the members.
    pub member_hosts: Vec<String>,
    /// The number of members that the match aims for.
    pub copy_count: usize,
    /// Whether it is the primary of a match whose start has not completed.
    pub is_starting: bool,
    /// The latest step that it has run.
    pub step: Step,
    /// The number of player sessions.
    pub player_count: usize,
    /// For a primary, the latest period in which the match did not keep up.
    pub overload: Option<OverloadReport>,
    /// The process, unless it has failed.
    pub process_id: Option<u32>,
}

/// A handle on the running data plane.
#[derive(Clone)]
pub struct Node {
    host: Arc<Host>,
}

fn summarize_slot(slot: &SlotView<'_>) -> ReplicaSummary {
    let replica = &slot.replica;
    let status = (replica.get_role() == Role::Primary).then(|| replica.get_status());
    let (members, copy_count) = (replica.list_members(), replica.get_descriptor().get_copy_count());
    ReplicaSummary {
        id: replica.get_descriptor().id,
        name: replica.get_descriptor().name.clone(),
        role: match replica.get_role() {
            Role::Primary => ReplicaRole::Primary,
            Role::Follower if members.get(1).is_some_and(|it| it.replica == replica.get_id()) => {
                ReplicaRole::Backup
            }
            Role::Follower => ReplicaRole::FurtherFollower,
            Role::Learner => ReplicaRole::Candidate,
        },
        epoch: replica.get_epoch(),
        is_protected: replica.is_protected(),
        is_record_lost: replica.is_record_lost() && replica.get_role() != Role::Learner,
        is_staged: status.as_ref().is_some_and(|it| members.len() > 2 || it.spare_host.is_some()),
        member_hosts: status.iter().flat_map(|_| members).map(|it| it.host.name.clone()).collect(),
        copy_count,
        is_starting: slot.is_starting,
        step: replica.get_executed_step(),
        player_count: replica.get_player_count(),
        overload: status.and_then(|status| status.overload),
        process_id: slot.get_process_id(),
    }
}

impl Node {
    /// Returns this host's view of the others.
    pub fn get_membership(&self) -> &Membership {
        &self.host.membership
    }

    /// Returns the number of members that a new match on this host aims for by default.
    pub fn get_default_copy_count(&self) -> usize {
        self.host.member_limit.get_configured_count()
    }

    /// Starts a match with this host as its primary. Returns once the program listens and the match is
    /// protected, and has all copies that a host has room for. The start continues if the caller stops waiting.
    /// It fails if a match with the name is removed after `name_generation`.
    pub async fn start_match(
        &self,
        descriptor: MatchDescriptor,
        name_generation: u64,
        program: ProgramSpec,
        backup_host: Option<String>,
        spare_mode: SpareMode,
    ) -> Result<(MatchRecord, MatchStatus), StartError> {
        let host = &self.host;
        if let Some(fault) = host.membership.get_local_record().fault {
            return Err(StartError::HostUnusable(fault));
        }
        let result =
            self.start_primary(descriptor, name_generation, program, backup_host, spare_mode).await;
        // A broken host can look like a broken program, and only the former is worth another host.
        if let Err(StartError::ProgramEnded { .. } | StartError::ProcessFailed(_)) = result
            && let Some(fault) = host.checker.check_host().await
        {
            return Err(StartError::HostUnusable(fault));
        }
        result
    }

    /// Returns a new identifier, by which the kernel steers the packets of its match to the idlest shard.
    pub fn generate_match_id(&self) -> MatchId {
        let shard_index = self.host.load.choose_shard();
        loop {
            let id = MatchId(u64::from_le_bytes(generate_random_bytes()));
            if get_shard_index(id, self.host.mailboxes.len()) == shard_index {
                return id;
            }
        }
    }

    async fn wait_for_pinned_cpu(&self) -> Result<(), StartError> {
        let started_at = read_host_time();
        while let Some(shortage) = self.host.membership.find_pinned_cpu_shortage() {
            let delay = (shortage.get_retry_delay(read_host_time() - started_at))
                .ok_or_else(|| StartError::NoCapacity(format!("too little CPU: {shortage}")))?;
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }

    async fn start_primary(
        &self,
        descriptor: MatchDescriptor,
        name_generation: u64,
        program: ProgramSpec,
        backup_host: Option<String>,
        spare_mode: SpareMode,
    ) -> Result<(MatchRecord, MatchStatus), StartError> {
        let host = &self.host;
        let refuse =
            |reason| StartError::NoCapacity(format!("host {:?} is {reason}", host.identity.name));
        if host.membership.get_local_record().is_cordoned {
            return Err(refuse("cordoned"));
        }
        // An agent of an earlier release does not check this before it forwards a start.
        if !descriptor.is_pinned && host.membership.is_class_confined_to_rack() {
            return Err(refuse("in a compatibility class that has only one rack"));
        }
        // Placement has admitted any other match already.
        if descriptor.is_pinned {
            self.wait_for_pinned_cpu().await?;
        }
        if descriptor.is_pinned
            && !host.membership.admits_pinned_match(descriptor.memory_request_bytes)
        {
            let reason = "the cluster has no room beyond the reserve for the loss of a rack";
            return Err(StartError::NoCapacity(reason.into()));
        }
        let reservation = host
            .load
            .reserve_process(Usage::Primary, descriptor.memory_request_bytes)
            .ok_or_else(|| refuse("full"))?;
        let process = host.spawn_process().await.map_err(|error| {
            StartError::HostUnusable(format!("cannot start a match process: {error:#}"))
        })?;
        let (id, mailbox) = (descriptor.id, host.get_mailbox(descriptor.id));
        let request = StartRequest {
            descriptor,
            program,
            seed: generate_random_bytes(),
            backup_host,
            spare_mode,
        };
        let replica = Box::new(Replica::start_match(
            read_host_time(),
            read_wall_time(),
            &host.create_replica_context(),
            request,
        ));
        let hosted = HostedProcess::new(process, reservation);
        let result = tokio::select! {
            biased;
            result = mailbox.start_replica(replica, hosted, name_generation) => result,
            error = self.wait_for_start_timeout(id) => return Err(error),
        };

        let (record, status) =
            result.ok_or_else(|| StartError::ProcessFailed("the replica was removed".into()))??;
        // The publisher repeats this write, so its failure only delays the spare in listings.
        // For a match with destinations it also tells whether the program listened, and what failed.
        if record.end.is_none() || !record.descriptor.destinations.is_empty() {
            let _ = write_first_status(&host.arbiter, &record.descriptor.name, &status).await;
        }
        // The publisher repeats this too.
        let (store, name, first_status) =
            (host.store.clone(), record.descriptor.name.clone(), status.clone());
        tokio::spawn(async move { announce_status(&store, &name, &first_status).await });
        Ok((record, status))
    }

    /// The matches of a host that has lost its liveness record or its registration may be stopped,
    /// removed or recorded as lost, and must not play on when it returns. A primary tells its followers.
    async fn verify_records_after_removal(self) {
        loop {
            self.host.membership.wait_for_lost_registration().await;
            for delay in [Duration::ZERO, LOSS_RECORDING_DELAY] {
                tokio::time::sleep(delay).await;
                let is_primary = |replica: &Replica| replica.get_role() == Role::Primary;
                self.verify_records(is_primary, VERIFICATION_INTERVAL).await;
            }
        }
    }

    /// Makes each replica that `is_selected` read its record, one every `interval`.
    async fn verify_records(
        &self,
        is_selected: impl Fn(&Replica) -> bool + Copy + Send + Sync + 'static,
        interval: Duration,
    ) {
        let identify_replica = move |SlotView { replica, .. }: &SlotView<'_>| {
            is_selected(replica).then(|| (replica.get_descriptor().id, replica.get_id()))
        };
        let replicas = collect_from_replicas(&self.host.mailboxes, identify_replica).await;
        for (match_id, replica) in replicas.into_iter().flatten() {
            let command = Command::Event(replica, ReplicaEvent::VerifyRecord);
            self.host.get_mailbox(match_id).send_command(command).await;
            tokio::time::sleep(interval).await;
        }
    }

    /// A member that cannot play waits for the other members. One whose host has been removed, or has a
    /// new agent at another address, cannot answer that it is gone.
    async fn watch_peers_of_paused_members(self) {
        let list_peer_hosts = |SlotView { replica, .. }: &SlotView<'_>| {
            let is_paused = !replica.is_protected() || !replica.has_process();
            let members = replica.list_members().iter().filter(|_| is_paused);
            Vec::from_iter(members.map(|member| member.host.clone()))
        };
        let arbiter = self.host.arbiter.create_advisory_client();
        loop {
            tokio::time::sleep(PEER_CHECK_INTERVAL).await;
            let hosts = collect_from_replicas(&self.host.mailboxes, list_peer_hosts).await;
            let failed_hosts: HashSet<_> = (hosts.into_iter().flatten())
                .filter(|host| self.host.membership.get_health(host.agent) != PeerHealth::Alive)
                .collect();
            for host @ HostIdentity { agent, .. } in failed_hosts {
                if arbiter.is_agent_replaced(&host).await.unwrap_or(false) {
                    for mailbox in self.host.mailboxes.iter() {
                        let visit = mailbox.visit_replicas(None, move |slots| {
                            slots.for_each(|slot| slot.replica.record_agent_removal(agent))
                        });
                        visit.await;
                    }
                }
            }
        }
    }

    /// Returns whether any gateway is registered.
    pub async fn has_gateway(&self) -> Result<bool, understudy_arbiter::ArbiterError> {
        Ok(!self.host.gateways.list_gateways(&self.host.arbiter).await?.is_empty())
    }

    /// Returns all replicas and spares on this host.
    pub async fn list_replicas(&self) -> Vec<ReplicaSummary> {
        let mut summaries = collect_from_replicas(&self.host.mailboxes, summarize_slot).await;
        summaries.extend(self.host.spares.list_spares().into_iter().map(|spare| ReplicaSummary {
            id: spare.match_id,
            name: spare.name,
            role: ReplicaRole::Spare,
            epoch: spare.epoch,
            is_protected: false,
            is_record_lost: false,
            is_staged: false,
            member_hosts: Vec::new(),
            copy_count: 0,
            is_starting: false,
            step: Step(0),
            player_count: 0,
            overload: None,
            process_id: Some(spare.process_id),
        }));
        summaries
    }
}
