//! Runs small programs natively, under the runtime, and with a restore after every step.

mod agones;
mod computation;
mod crashes;
mod harness;
mod instructions;
mod locks;
mod mappings;
mod processes;
mod programs;
mod servers;
mod slices;
