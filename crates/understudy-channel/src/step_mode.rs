//! The work that a match process may omit, because the role of its replica does not need it.

const UNMEASURED_BIT: u32 = 1;
const BATCHED_BIT: u32 = 2;

/// How a process runs its records. No mode changes its state or its outputs. The default suits a primary.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StepMode {
    /// Whether each step reports an empty measurement, which saves two syscalls. Only a primary logs one.
    pub is_unmeasured: bool,
    /// Whether the outputs of consecutive records share a notification, also if they have effects.
    pub is_batched: bool,
}

impl StepMode {
    pub(crate) fn encode_bits(self) -> u32 {
        (u32::from(self.is_unmeasured) * UNMEASURED_BIT)
            | (u32::from(self.is_batched) * BATCHED_BIT)
    }

    pub(crate) fn from_bits(bits: u32) -> Self {
        Self { is_unmeasured: bits & UNMEASURED_BIT != 0, is_batched: bits & BATCHED_BIT != 0 }
    }
}
