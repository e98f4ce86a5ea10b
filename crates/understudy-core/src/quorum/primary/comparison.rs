//! How the results of one follower compare with those of the primary.

use understudy_protocol::ids::Step;
use understudy_protocol::replication::{ProcessReport, ScanPosition};

use crate::quorum::process::Process;

/// The comparison of one chain of digests. Once the chains differ, they always do.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Agreement {
    #[default]
    Unknown,
    /// They are equal up to this step.
    Equal(Step),
    /// They differ at this step, and it is not known which side is correct.
    Differing(Step),
    /// The follower is wrong.
    Outvoted,
}

impl Agreement {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Unknown | Self::Equal(_))
    }

    pub fn is_differing(self) -> bool {
        matches!(self, Self::Differing(_))
    }

    pub fn get_equal_step(self) -> Option<Step> {
        if let Self::Equal(step) = self { Some(step) } else { None }
    }
}

/// The conclusions on one process of a follower. A snapshot resets them.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Comparison {
    pub output: Agreement,
    pub memory: Agreement,
    /// The end of the memory scan up to which the digests were equal.
    pub verified_position: Option<ScanPosition>,
    /// Whether the process is independent of that of the primary.
    pub is_certified: bool,
    /// For a copy that was certified while all voters were absent: where its comparison with one would end.
    /// Until then it verifies, but its memory does not support that of the primary.
    pub waived_position: Option<ScanPosition>,
    /// For a learner that asks to leave while it is needed for a majority: where the scan ends that it waits for.
    pub departure_position: Option<ScanPosition>,
}

impl Comparison {
    pub fn is_output_outvoted(&self) -> bool {
        self.output == Agreement::Outvoted
    }

    pub fn is_outvoted(&self) -> bool {
        self.is_output_outvoted() || self.memory == Agreement::Outvoted
    }

    /// Compares `report` with `local`, as far as that has run the same steps.
    pub fn compare_report(&mut self, report: &ProcessReport, local: &Process) {
        // From a preempted step on, equal output does not show equal state.
        let is_comparable = local.preempted_step.is_none_or(|step| report.step < step);
        if self.output.is_open() {
            self.output = match (report.preempted_step, local.find_digest(report.step)) {
                (Some(step), _) => Agreement::Differing(step),
                (None, None) => self.output,
                (None, Some(digest)) if digest == report.digest && is_comparable => {
                    Agreement::Equal(report.step)
                }
                (None, Some(_)) => Agreement::Differing(report.step),
            };
        }
        if let Some((step, digest)) = report.memory_digest
            && self.memory.is_open()
            && self.memory != Agreement::Equal(step)
            && let Some(own) = local.history.memory_digests.iter().rfind(|own| own.step == step)
        {
            let is_equal = own.digest == digest;
            self.memory =
                if is_equal { Agreement::Equal(step) } else { Agreement::Differing(step) };
            self.verified_position = is_equal.then_some(own.position);
        }
    }
}
