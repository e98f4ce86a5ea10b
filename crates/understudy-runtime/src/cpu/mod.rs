//! Running guest code on the host CPU, and getting control back.

mod context;
mod counted_loop;
pub mod cpuid;
mod delay_loop;
pub mod description;
mod extended_state;
mod instruction;
mod model;
mod setup;
mod switch;
mod work_clock;

pub use context::{Context, Registers};
pub use counted_loop::skip_iterations;
pub use extended_state::{EXTENDED_STATE_BYTES, ExtendedState};
pub use instruction::{MAX_INSTRUCTION_BYTES, decode_at_address};
pub use setup::{
    ARCH_SET_CPUID, HWCAP2_FSGSBASE, InstructionTraps, TICK_INTERVAL, get_resident_bytes,
    install_traps, set_instruction_traps,
};
pub use switch::{
    CALL_GATE, CODE_CACHE, Exit, Fault, get_tick_count, is_canonical, run_guest, run_translation,
    step_guest,
};
pub use work_clock::WorkClock;
