//! The executable inside a match process. It runs an unmodified program as a pure function of the
//! records that its agent sends, and serves snapshot requests between the steps.

mod busy_wait;
mod clock;
mod code;
mod computation;
mod content;
mod cpu;
mod crash;
mod executor;
mod futex;
mod guest;
mod loader;
mod lock_handoff;
mod mapping;
mod memory;
mod native_trials;
mod process;
mod processes;
mod run;
mod sandbox;
mod signals;
mod slice_length;
mod slices;
mod snapshot;
mod spin;
mod start_up;
mod syscalls;
mod threads;
mod tick_threads;
mod timers;
mod translator;
mod working_set;

use std::error::Error;

use understudy_channel::process::{ProcessChannel, Request, Urgency};
use understudy_protocol::codec::{SequenceDecoder, encode_into};
use understudy_protocol::log::Record;
use understudy_protocol::output::{Output, StepStatus};
use understudy_protocol::recording::{REPLAY_ARGUMENT, STRESS_ARGUMENT};
use understudy_protocol::time::GuestTime;

use crate::content::ContentFiles;
use crate::snapshot::Replica;

/// The capacity that the output buffer keeps after a large step.
const RETAINED_OUTPUT_BYTES: usize = 256 << 10;

/// A step that has seen this many ticks of the CPU timer is announced at once, even in a batch. The next
/// is probably as long, and a drift vote or the hang check of the agent would wait for all of them.
const LONG_STEP_TICK_COUNT: u64 = 2;

/// The agent must read an output before its timer, and at once if the process cannot continue.
fn find_urgency(status: &StepStatus, outputs: &[u8], is_long: bool) -> Urgency {
    let needs_agent = status.file_request.is_some()
        || status.exit_status.is_some()
        || status.was_preempted
        || status.has_unfinished_slices
        || status.wants_clock_sample;
    Urgency {
        has_effects: (is_long && status.was_interrupted)
            || SequenceDecoder::new(outputs)
                .any(|output| !matches!(output, Ok(Output::InputsConsumed { .. }))),
        is_long,
        deadline: match needs_agent {
            true => GuestTime(0),
            false => status.next_timer.unwrap_or(GuestTime(u64::MAX)),
        },
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    if std::env::args_os().any(|argument| argument == REPLAY_ARGUMENT) {
        memory::use_replay_allowance();
    }
    if std::env::args_os().any(|argument| argument == STRESS_ARGUMENT) {
        translator::enable_stress_mode();
    }
    sandbox::drop_privileges()?;
    sandbox::bind_to_agent()?;
    let (mut channel, content_client) = ProcessChannel::connect_agent()?;
    let mut content = ContentFiles::new(content_client);
    let mut replica = Replica::new()?;
    cpu::install_traps();
    sandbox::confine_process()?;

    let (mut record, mut status, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        if channel.receive_request(&mut record)? == Request::Control {
            replica.serve_request(channel.get_control_stream(), &mut content)?;
            if let Some(process) = replica.get_running_process() {
                process.record_other_work();
            }
        } else if let Some(process) = replica.get_running_process() {
            // The record after a measured step holds its measurement, so it cannot exist yet.
            process.set_profiling(
                !channel.get_step_mode().is_unmeasured && !channel.has_next_record(),
            );
            let initial_tick_count = cpu::get_tick_count();
            let mut result =
                process.run_step(&Record::decode_bytes(&record)?, &mut content, &mut outputs)?;
            if process.get_step().0.is_multiple_of(working_set::RENEWAL_STEP_COUNT) {
                let list = channel.get_prefetch_list();
                list.clear();
                for buffer in [&record, &status, &outputs] {
                    list.add_slice(&buffer[..0]);
                }
                process.list_working_set(list);
            }
            if result.wants_memory_digest {
                process.record_other_work();
                result.status.memory_digest = Some(replica.digest_memory()?);
                result.status.memory_digest_cursor = replica.get_digest_cursor();
            }
            encode_into(&result.status, &mut status);
            let is_long = cpu::get_tick_count() - initial_tick_count >= LONG_STEP_TICK_COUNT;
            let urgency = find_urgency(&result.status, &outputs, is_long);
            channel.send_output(&[&status, &outputs], urgency)?;
            status.clear();
            outputs.clear();
            outputs.shrink_to(RETAINED_OUTPUT_BYTES);
        }
    }
}
