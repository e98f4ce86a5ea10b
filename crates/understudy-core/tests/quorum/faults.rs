//! The faults that a match must survive, and defects that the checks must find.

use understudy_protocol::ids::Epoch;
use understudy_protocol::replication::{Body, Departure, EntryPosition, Message, TakeoverCause};

use crate::cluster::Cluster;
use crate::network::{FAILURE_TIMEOUT, FOREVER, Interval, OVERDUE_TIMEOUT, SUSPICION_TIMEOUT};
use crate::program::Operation;

/// A fault of one host, or of the whole match.
#[derive(Debug, Clone, PartialEq)]
pub enum Fault {
    /// The host restarts without its replicas.
    Crash,
    Pause,
    /// No datagram passes from the host to those with a bit in the first mask, or back from the second.
    Cut(u32, u32),
    /// This percentage of its datagrams is lost.
    Loss(u32),
    /// Each of its steps takes this much longer.
    Starvation(u64),
    /// Its detector declares all other hosts failed.
    FalseVerdict,
    /// Its follower claims although the primary is healthy.
    Takeover,
    ProcessBlock,
    ProcessFailure,
    /// This slice of memory changes by this value, and the flag makes the program crash on that.
    Damage(usize, u64, bool),
    Preemption,
    Departure(Departure),
    ArbiterCut,
    ArbiterOutage,
    ArbiterDataLoss,
    Exit,
    Stop,
    /// All requests for a stop are withdrawn.
    StopWithdrawal,
}

/// A broken rule, which is simulated outside the node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    ArbiterIgnoresRevision,
    SealHidesLog,
    SealHidesGrant,
    SealIsDropped,
    VerifierConfirmsAll,
    /// A follower that answers a poll is taken for gone.
    PollMeansReplicaNotFound,
    /// The primary takes every copy for an independent execution.
    CopyIsCertified,
    /// After a takeover, no report of a new copy arrives.
    CopyIsSilent,
    /// A learner that leaves takes any configuration without it for its dismissal, even a stale one.
    OmissionMeansDismissal,
}

impl Defect {
    /// Returns whether `message` is delivered.
    pub fn alter_message(self, message: &mut Message<'_>) -> bool {
        match (self, &mut message.body) {
            (Self::SealHidesLog, Body::Sealed(reply)) => reply.log_end = EntryPosition::default(),
            (Self::SealHidesGrant, Body::Sealed(reply)) => reply.returned_epoch = message.epoch,
            (Self::SealIsDropped, Body::Seal) => return false,
            (Self::VerifierConfirmsAll, Body::Acknowledgement(report)) => {
                report
                    .execution
                    .attestations
                    .record_position(EntryPosition { epoch: message.epoch, offset: u64::MAX });
            }
            (Self::PollMeansReplicaNotFound, body @ Body::Poll { is_answer: true, .. }) => {
                *body = Body::ReplicaNotFound
            }
            (Self::CopyIsCertified, Body::Acknowledgement(report)) => {
                report.execution.process.iter_mut().for_each(|it| it.certification_position = None);
            }
            (Self::CopyIsSilent, Body::Acknowledgement(report)) if message.epoch > Epoch(1) => {
                return report
                    .execution
                    .process
                    .is_none_or(|it| it.certification_position.is_none());
            }
            (Self::OmissionMeansDismissal, Body::Configuration { configuration, .. })
                if configuration.find_member_index(message.receiver).is_none() =>
            {
                message.body = Body::Dismissed { sequence: u64::MAX };
            }
            _ => {}
        }
        true
    }
}

impl Cluster {
    /// Starts `fault` on `host`. It lasts for `duration`, unless it has no end.
    pub fn inject_fault(&mut self, host: usize, fault: Fault, duration: u64) {
        self.trace_event(|| {
            format!("FAULT {fault:?} on host {host} for {} ms", duration / 1_000_000)
        });
        let (now, end, local_now) =
            (self.now, self.now + duration, self.network.read_clock(host, self.now));
        self.is_end_requested |= matches!(fault, Fault::Exit | Fault::Stop);
        if duration < FOREVER {
            self.faults_end_at = self.faults_end_at.max(end);
        }
        let (interval, target) = (Interval { start: now, end }, &mut self.network.hosts[host]);
        let mut replicas = self.replicas.iter_mut().filter(|replica| replica.host == host);
        match fault {
            Fault::Crash => {
                target.is_destroyed |= duration >= FOREVER;
                target.down.extend_to(now, end);
                (target.restart_count, target.pause) =
                    (target.restart_count + 1, Interval::default());
                self.replicas.retain(|replica| replica.host != host);
            }
            Fault::Pause => target.pause.extend_to(now, end),
            Fault::Cut(outgoing_mask, incoming_mask) => {
                for other in (0..self.parameters.host_count).filter(|other| *other != host) {
                    if outgoing_mask & 1 << other != 0 {
                        self.network.cuts[host][other].extend_to(now, end);
                    }
                    if incoming_mask & 1 << other != 0 {
                        self.network.cuts[other][host].extend_to(now, end);
                    }
                }
            }
            Fault::Loss(percentage) => target.loss = (interval, percentage),
            Fault::Starvation(delay) => target.starvation = (interval, delay),
            Fault::FalseVerdict => self.network.false_verdicts[host].fill(interval),
            Fault::Takeover => replicas.for_each(|it| {
                it.node.request_takeover(local_now, TakeoverCause::UnreachableForPlayers)
            }),
            Fault::ProcessBlock => {
                replicas.flat_map(|it| &mut it.process).for_each(|it| it.blocked_until = end)
            }
            Fault::ProcessFailure => replicas.for_each(|replica| {
                replica.node.discard_process();
                if let Some(process) = replica.process.take() {
                    replica.failed_digests = process.program.digests;
                }
            }),
            Fault::Damage(slice, value, is_fatal) => {
                if let Some(process) = replicas.find_map(|replica| replica.process.as_mut()) {
                    process.program.slices[slice] ^= value;
                    let step = process.program.step + 1;
                    process.program.perturbations.push((step, value ^ (slice as u64) << 32));
                    self.has_damage = true;
                    (process.program.is_damaged[slice], process.program.crashes_on_damage) =
                        (true, is_fatal);
                    self.drift_count += 1;
                }
            }
            // It leaves only one process that can continue.
            Fault::Preemption => {
                (self.next_operation, self.drift_count) =
                    (Some(Operation::Preempt), self.drift_count + 3)
            }
            Fault::Departure(departure) => {
                replicas.for_each(|it| it.node.set_departure(Some(departure.clone())))
            }
            Fault::ArbiterCut => target.arbiter_cut.extend_to(now, end),
            Fault::ArbiterOutage => self.arbiter.down_until = self.arbiter.down_until.max(end),
            Fault::ArbiterDataLoss => {
                self.arbiter.lose_content();
                self.replicas.iter_mut().for_each(|replica| replica.node.request_record());
            }
            Fault::StopWithdrawal => {
                self.replicas.iter_mut().for_each(|it| it.node.set_end_request(local_now, false))
            }
            Fault::Exit => self.next_operation = Some(Operation::Exit),
            Fault::Stop => {
                replicas.for_each(|replica| replica.node.set_end_request(local_now, true))
            }
        }
        for time in
            [now, now + OVERDUE_TIMEOUT, now + SUSPICION_TIMEOUT, now + FAILURE_TIMEOUT, end]
        {
            self.wake_hosts(time);
        }
    }
}
