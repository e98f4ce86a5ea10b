//! Runs small programs natively, under the runtime, and with a restore after every step.

mod computation;
mod harness;
mod instructions;
mod locks;
mod mappings;
mod programs;
mod servers;
mod slices;
