//! What a replica sees while it advances, and the actions that it asks for.

use std::net::SocketAddr;
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::PlacementRequest;
use understudy_core::replica::{Action, ArtifactKind, Environment, PermitKind, ReplicaEvent};
use understudy_protocol::codec::encode_into;
use understudy_protocol::files::{ContentReference, FileResult};
use understudy_protocol::ids::{AgentId, ContentHash, ReplicaId};
use understudy_protocol::records::{HostIdentity, MatchDescriptor};
use understudy_protocol::replication::{CpuPressure, Message};
use understudy_protocol::sink::PacketSink;
use understudy_protocol::time::{HostTime, WallTime};

use crate::arbiter::Call;
use crate::host::Agent;
use crate::network::get_address_index;
use crate::scenario::{Defect, Stage};
use crate::slot::Slot;
use crate::time::{MICROSECOND, MILLISECOND, Time};
use crate::world::{Work, World, trace_event};

/// A buffer of this size rarely grows while a message is encoded.
const USUAL_MESSAGE_BYTES: usize = 512;

/// One call of a replica on its environment.
pub(crate) enum Effect {
    Packet(SocketAddr, Vec<u8>),
    Message { host: usize, bytes: Vec<u8> },
    Record(Vec<u8>),
    Console { offset: u64, bytes: Vec<u8> },
    Action(Action),
}

pub(crate) struct SlotEnvironment<'a> {
    pub now: Time,
    pub agent: &'a mut Agent,
    pub effects: &'a mut Vec<Effect>,
    pub is_process_blocked: bool,
    pub is_overloaded: bool,
    pub process_bytes: u64,
    /// The agent that `Defect::FalseVerdict` reports as failed.
    pub misjudged_agent: Option<AgentId>,
    /// Whether the scenario has `Defect::HiddenRack`.
    pub hides_rack: bool,
}

impl PacketSink for SlotEnvironment<'_> {
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]) {
        self.effects.push(Effect::Packet(destination, packet.to_vec()));
    }
}

impl Environment for SlotEnvironment<'_> {
    fn get_wall_time(&self) -> WallTime {
        self.agent.clock.get_wall_time(self.now)
    }

    fn get_health(&self, agent: AgentId) -> PeerHealth {
        let health = self.agent.detector.get_health(agent);
        if self.misjudged_agent == Some(agent) { PeerHealth::Failed } else { health }
    }

    fn is_overdue(&self, agent: AgentId) -> bool {
        self.agent.detector.is_overdue(agent)
    }

    fn has_lossy_link(&self) -> bool {
        self.agent.detector.has_lossy_link()
    }

    fn has_paused_since(&self, now: HostTime, since: HostTime) -> bool {
        self.agent.detector.has_paused_since(now, since)
    }

    fn update_permit(
        &mut self,
        now: HostTime,
        kind: PermitKind,
        replica: ReplicaId,
        is_needed: bool,
    ) -> bool {
        self.agent.permits.update_permit(now, kind, replica, is_needed)
    }

    fn is_draining(&self, agent: AgentId) -> bool {
        self.agent.is_draining(agent)
    }

    fn is_isolated(&self, agent: AgentId, arbiter_shard: u8) -> bool {
        (self.agent.placement.list_isolated_agents())
            .any(|(isolated, mask)| isolated == agent && (mask >> arbiter_shard) & 1 != 0)
    }

    fn measure_arbiter_silence(&self, descriptor: &MatchDescriptor) -> Duration {
        let shard = descriptor.arbiter_shard.into();
        Duration::from_nanos(self.agent.arbiter.measure_silence(self.now, shard))
    }

    fn is_arbiter_answering(&self, descriptor: &MatchDescriptor) -> bool {
        self.agent.arbiter.is_answering(self.now, descriptor.arbiter_shard.into())
    }

    fn choose_host(&mut self, request: &PlacementRequest) -> Option<HostIdentity> {
        let now = self.agent.synchronize_placement(self.now);
        if !self.hides_rack {
            return self.agent.placement.choose_host(now, request);
        }
        let hosts = self.agent.placement.list_hosts().into_iter().map(|it| it.record.identity);
        let mut request = request.clone();
        request.exclude_agents.extend(hosts.filter(|it| it.rack == "rack-2").map(|it| it.agent));
        self.agent.placement.choose_host(now, &request)
    }

    fn find_host(&self, name: &str) -> Option<HostIdentity> {
        let hosts = self.agent.placement.list_hosts().into_iter();
        hosts.map(|host| host.record.identity).find(|identity| identity.name == name)
    }

    fn send_message(&mut self, host: &HostIdentity, message: &Message<'_>) {
        let mut bytes = Vec::with_capacity(USUAL_MESSAGE_BYTES);
        encode_into(message, &mut bytes);
        self.effects.push(Effect::Message { host: get_address_index(host.peer_address), bytes });
    }

    fn submit_record(&mut self, record: &[u8]) {
        self.effects.push(Effect::Record(record.to_vec()));
    }

    fn measure_process_bytes(&self) -> Option<u64> {
        Some(self.process_bytes)
    }

    fn get_cpu_pressure(&self) -> CpuPressure {
        match self.is_overloaded || self.agent.detector.get_local_status().is_slow {
            true => CpuPressure::Overloaded,
            false => self.agent.shard.get_cpu_pressure(self.now),
        }
    }

    fn is_process_blocked(&self) -> bool {
        self.is_process_blocked
    }

    fn write_artifact(&mut self, kind: ArtifactKind, offset: u64, bytes: &[u8]) {
        if kind == ArtifactKind::Console {
            self.effects.push(Effect::Console { offset, bytes: bytes.to_vec() });
        }
    }

    fn perform_action(&mut self, action: Action) {
        self.effects.push(Effect::Action(action));
    }
}

impl World {
    pub fn perform_action(&mut self, slot: usize, action: Action) {
        let Slot { host, match_index, .. } = self.slots[slot];
        match action {
            Action::ReadRecord => self.call_arbiter(host, [Call::ReadRecord { slot }]),
            Action::RestoreRecord { shard_revision, record } => {
                self.call_arbiter(host, [Call::RestoreRecord { slot, shard_revision, record }])
            }
            Action::SwapRecord { expected, record, is_urgent } => {
                self.reach_stage(slot, Stage::ClaimSent);
                if self.has_defect(Defect::ForgedDismissal) {
                    self.forge_dismissal(&record);
                }
                let requested_at = self.now;
                let call = Call::SwapRecord { slot, expected, record, is_urgent, requested_at };
                self.call_arbiter(host, [call]);
            }
            Action::ResolveFile { request, .. } => {
                let path = request.get_path().to_vec();
                let mut hash = ContentHash([0; 32]);
                hash.0[..path.len()].copy_from_slice(&path);
                self.hosts[host].disk.contents.insert(hash);
                let result = FileResult::Content(ContentReference { hash, size: 1, path });
                let resolved_at = self.now + self.random.u64(..20 * MILLISECOND);
                self.schedule_event(resolved_at, slot, ReplicaEvent::FileResolved(Ok(result)));
            }
            Action::FetchContent { source, content } => {
                self.fetch_content(slot, content.hash, &source)
            }
            Action::StartTransfer(request) => {
                trace_event!(
                    self,
                    "slot {slot} starts {:?} to {}",
                    request.transfer.kind,
                    request.target.name
                );
                let target = Some(get_address_index(request.target.peer_address));
                if !request.transfer.kind.is_queued() {
                    if self.arbiter.get_record(match_index).is_some() {
                        self.matches[match_index].latest_candidate_host = target;
                    }
                    self.reach_stage(slot, Stage::SeedingStarted);
                } else {
                    self.matches[match_index].latest_spare_host = target;
                    self.reach_stage(slot, Stage::StagingStarted);
                }
                self.start_transfer(slot, *request);
            }
            Action::SendSnapshot { state, prerequisites, .. } => {
                self.reach_stage(slot, Stage::SnapshotOrdered);
                self.order_snapshot(slot, state, prerequisites);
            }
            Action::CancelTransfer => self.end_transfer(slot),
            Action::DropPages(target) => {
                let replica = self.slots[slot].get_replica();
                let work = Work::DropPages(replica.get_descriptor().id, replica.get_epoch());
                self.send_work(host, (get_address_index(target.peer_address), target.agent), work);
            }
            Action::ExportFiles => {
                trace_event!(self, "slot {slot} exports its files");
                let result = self.check_export(slot);
                self.record_result(result);
            }
            Action::ReportTakeover(cause) => {
                trace_event!(self, "slot {slot} takes over: {cause:?}");
                self.takeover_causes.push(cause);
            }
            Action::ReportUndecidedVote => {}
            Action::ReportReconfiguration(report) => {
                let freeze = report.freeze_microseconds * MICROSECOND;
                self.longest_reported_freeze = self.longest_reported_freeze.max(freeze);
                self.report_count += 1;
                let history = self.slots[slot].get_replica().get_status().history;
                self.history_entries
                    .extend(history.iter().chain([&report]).map(|it| (match_index, it.epoch.0)));
                self.reach_stage(slot, Stage::Resumed);
                self.delay_status(host, slot);
            }
            Action::ReportSlowness => {
                let now = self.get_agent(host).clock.get_host_time(self.now);
                self.get_agent_mut(host).detector.record_slow_primary(now);
            }
            Action::SendPlayerReport(agent, report) => {
                self.get_agent_mut(host).detector.send_player_report(agent, report)
            }
            Action::PublishStatus => self.delay_status(host, slot),
        }
    }
}
