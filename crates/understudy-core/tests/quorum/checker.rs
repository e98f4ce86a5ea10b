//! The promises, checked from what a driver sees: steps, releases, leases and records.

use std::collections::HashMap;

use understudy_core::quorum::End;
use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::replication::ProgramState;

use crate::program::Program;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Violation {
    /// Two different results of one step were released.
    Fork,
    /// A sender, or the final state of a match, lacks output that was released.
    LostOutput,
    /// Two replicas had a lease at once, or one of an earlier epoch had the later.
    TwoSenders,
    /// No process on another host had the released state.
    Unverified,
    /// A damaged process has won although intact ones were the majority.
    DamagedOutput,
    /// The match was recorded as lost after failures that it must survive.
    AvoidableLoss,
    /// A replica has retired while the record names it.
    RetiredMember,
    /// No output has followed the last fault within the time of P5.
    LateResumption,
    /// The match neither plays with all its copies nor has ended, long after the last fault.
    NoProgress,
}

#[derive(Debug, Default)]
pub struct Checker {
    pub violation: Option<Violation>,
    /// The digests of the released steps, from step 1.
    pub released_digests: Vec<u64>,
    /// The perturbations on which those steps depend.
    released_perturbations: Vec<(u64, u64)>,
    /// For each digest: a bit for each host on which a process has had it.
    holders: HashMap<u64, u32>,
    pub sent_step: u64,
    sender: Option<(Epoch, ReplicaId)>,
    /// The final step of the recorded end.
    final_step: Option<u64>,
    /// Whether no release may depend on damage.
    pub expects_intact_output: bool,
    /// The times at which further steps were sent.
    pub send_times: Vec<u64>,
}

impl Checker {
    pub fn require(&mut self, condition: bool, violation: Violation) {
        if !condition {
            self.violation.get_or_insert(violation);
        }
    }

    pub fn record_state(&mut self, host: usize, program: &Program) {
        *self.holders.entry(program.get_digest(program.step)).or_default() |= 1 << host;
    }

    /// Checks that a replica on `host` may treat the output of `program` up to `step` as released.
    pub fn check_release(&mut self, host: usize, program: &Program, step: u64) {
        let known_count = self.released_digests.len().min(step as usize);
        let is_consistent = known_count == 0
            || self.released_digests[known_count - 1] == program.digests[known_count - 1];
        self.require(is_consistent, Violation::Fork);
        if step as usize > self.released_digests.len() {
            let has_holder =
                |digest| self.holders.get(digest).is_some_and(|it| it & !(1 << host) != 0);
            self.require(
                program.digests[step as usize - 1..].iter().any(has_holder),
                Violation::Unverified,
            );
            let is_damaged = program.damaged_step.is_some_and(|damaged_step| damaged_step <= step);
            self.require(!(is_damaged && self.expects_intact_output), Violation::DamagedOutput);
            self.require(self.final_step.is_none_or(|it| step <= it), Violation::LostOutput);
            self.released_digests.extend(&program.digests[known_count..step as usize]);
            self.released_perturbations = program.list_perturbations(step).collect();
        }
    }

    /// Returns whether `program` has the released results, or will have them when it has run the log.
    pub fn can_continue(&self, program: &Program) -> bool {
        let perturbations = program.list_perturbations(self.released_digests.len() as u64);
        program.state != ProgramState::Crashed
            && perturbations.eq(self.released_perturbations.iter().copied())
    }

    /// Checks the replicas that have a lease at `now`, each with its epoch and its released step.
    pub fn check_senders(&mut self, mut senders: impl Iterator<Item = (Epoch, ReplicaId, u64)>) {
        let Some((epoch, replica, step)) = senders.next() else { return };
        let is_successor = self.sender.is_none_or(|it| it == (epoch, replica) || it.0 < epoch);
        self.require(is_successor && senders.next().is_none(), Violation::TwoSenders);
        self.require(step >= self.sent_step, Violation::LostOutput);
        self.sender = Some((epoch, replica));
    }

    pub fn record_send(&mut self, now: u64, step: u64) {
        if step > self.sent_step {
            self.sent_step = step;
            self.send_times.push(now);
        }
    }

    /// Checks a stored end. `digests` are those of its claimant, when it sent the claim.
    pub fn check_end(&mut self, end: End, digests: &[u64]) {
        if let End::Exit(step) | End::Stop(step) = end {
            let is_complete =
                digests.len() as u64 == step.0 && digests.starts_with(&self.released_digests);
            self.require(is_complete, Violation::LostOutput);
            self.final_step = Some(step.0);
        }
    }

    /// Returns the longest time between two sends, or since the latest.
    pub fn measure_freeze(&self, now: u64) -> u64 {
        let ends = self.send_times.iter().skip(1).chain([&now]);
        let gaps = self.send_times.iter().zip(ends);
        gaps.map(|(previous, end)| end - previous).max().unwrap_or(u64::MAX)
    }
}
