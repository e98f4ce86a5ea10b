//! No peer and no match process can panic a replica, spin it, or grow it without bound.

mod capture_time;
mod changed_end;
mod clock_pause;
mod cluster;
mod heartbeats;
mod host_limits;
mod memory;
mod mutator;
mod spare_backlog;
mod stop_within_step;

use std::time::Duration;

use understudy_client::{CloseReason, DisconnectReason};
use understudy_core::replica::{Completion, StartFailure};
use understudy_protocol::codec::{encode_into, encode_value};
use understudy_protocol::ids::{Epoch, PlayerIndex};
use understudy_protocol::log::{Event, Record};
use understudy_protocol::output::{ConsoleStream, Output, StepStatus};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::StoredRecord;
use understudy_protocol::spare::SpareMode;

use crate::cluster::{Cluster, PORT};
use crate::mutator::{Mutator, Target};

const SPARE_MODES: [SpareMode; 2] = [SpareMode::Replay, SpareMode::Pages];
const SEED_COUNT: u64 = 1500;
const TICK_DURATION: Duration = Duration::from_millis(10);
const MIGRATION_COUNT: u8 = 6;

/// Four of the migrations move the primary.
const LAST_EPOCH: Epoch = Epoch(5);

fn create_status(record: &Record<'_>) -> StepStatus {
    let next_timer = Some(record.header.time + TICK_DURATION);
    StepStatus {
        step: record.header.step,
        next_timer,
        wakes_on_input: true,
        memory_digest: (record.iterate_events().map_while(Result::ok))
            .any(|event| matches!(event, Event::DigestMemory))
            .then_some(0),
        ..StepStatus::default()
    }
}

/// Echoes each input, whose first byte is its number, and prints a line in each step.
fn run_echo_step(record: &Record<'_>) -> Vec<u8> {
    let mut bytes = encode_value(&create_status(record));
    encode_into(&Output::Listening(PORT), &mut bytes);
    encode_into(&Output::Console { stream: ConsoleStream::Stdout, bytes: b"tick\n" }, &mut bytes);
    for event in record.iterate_events() {
        if let Ok(Event::Input { player, payload: payload @ [number, ..] }) = event {
            let input_count = u64::from(*number);
            encode_into(&Output::InputsConsumed { player, input_count }, &mut bytes);
            encode_into(&Output::Update { player, payload }, &mut bytes);
        }
    }
    bytes
}

/// Plays through migrations of the primary and of a follower.
fn run_migrations(spare_mode: SpareMode, target: Target, seed: u64) -> Cluster {
    let mut cluster = Cluster::start_match(run_echo_step, spare_mode, Mutator::new(target, seed));
    cluster.run_for(Duration::from_millis(300));
    for number in 1..=MIGRATION_COUNT {
        // A player that an altered value has disconnected cannot send.
        _ = cluster.player.send_input(&[number]);
        cluster.request_migration(usize::from(number % 3 == 0));
        // A primary hands over before it is replaced, which takes up to 600 ms in all.
        cluster.run_for(Duration::from_millis(650));
    }
    cluster
}

/// The number of acknowledged inputs, the epoch of a running match, and the number of members that have left.
type Summary = (u64, Option<Epoch>, usize);

const EXPECTED_SUMMARY: Summary =
    (MIGRATION_COUNT as u64, Some(LAST_EPOCH), MIGRATION_COUNT as usize);

fn summarize_run(cluster: Cluster) -> Summary {
    let epoch = cluster.record.filter(|record| record.end.is_none()).map(|record| record.epoch);
    (cluster.player.get_acknowledged_input_count(), epoch, cluster.removal_count)
}

/// Asserts that the mutations were strong enough to be noticed, and weak enough to let runs go on.
fn fuzz_input(spare_mode: SpareMode, target: Target) {
    let cluster = run_migrations(spare_mode, Target::Nothing, 0);
    assert_eq!(cluster.staging_pass_count > 0, spare_mode == SpareMode::Pages);
    assert_eq!(summarize_run(cluster), EXPECTED_SUMMARY);
    let is_unaffected = |&seed: &u64| {
        let result =
            std::panic::catch_unwind(|| summarize_run(run_migrations(spare_mode, target, seed)));
        result.unwrap_or_else(|_| panic!("{spare_mode:?}, seed {seed} panics")) == EXPECTED_SUMMARY
    };
    let unaffected_count = (0..SEED_COUNT).filter(is_unaffected).count() as u64;
    assert!((1..SEED_COUNT).contains(&unaffected_count), "{unaffected_count}");
}

#[test]
fn mutated_peer_messages_never_panic_or_spin_a_replica() {
    for spare_mode in SPARE_MODES {
        fuzz_input(spare_mode, Target::PeerMessage);
    }
}

#[test]
fn mutated_seeds_never_panic_or_spin_a_replica() {
    for spare_mode in SPARE_MODES {
        fuzz_input(spare_mode, Target::Seed);
    }
}

#[test]
fn mutated_step_outputs_never_panic_or_spin_a_replica() {
    for spare_mode in SPARE_MODES {
        fuzz_input(spare_mode, Target::StepOutput);
    }
}

#[test]
fn replayed_peer_messages_change_no_outcome() {
    for spare_mode in SPARE_MODES {
        for seed in 0..200 {
            let cluster = run_migrations(spare_mode, Target::Replay, seed);
            assert_eq!(summarize_run(cluster), EXPECTED_SUMMARY, "{spare_mode:?}, seed {seed}");
        }
    }
}

#[test]
fn a_long_abort_reason_fits_the_record_of_the_match() {
    for spare_mode in SPARE_MODES {
        let run_step = |record: &Record<'_>| {
            if record.header.step.0 < 20 {
                return run_echo_step(record);
            }
            let exit_status = Some(ExitStatus::Aborted("€".repeat(1 << 20)));
            encode_value(&StepStatus { exit_status, ..create_status(record) })
        };
        let mut cluster =
            Cluster::start_match(run_step, spare_mode, Mutator::new(Target::Nothing, 0));
        cluster.run_for(Duration::from_secs(4));
        let record = cluster.record.unwrap();
        assert!(record.end.is_some());
        assert!(record.encode_record().len() < 16 << 10);
    }
}

#[test]
fn a_flood_of_steps_before_listening_fails_the_start() {
    for spare_mode in SPARE_MODES {
        let run_step = |record: &Record<'_>| {
            encode_value(&StepStatus {
                next_timer: Some(record.header.time),
                ..create_status(record)
            })
        };
        let mut cluster =
            Cluster::start_match(run_step, spare_mode, Mutator::new(Target::Nothing, 0));
        (0..800_000).for_each(|_| cluster.run_round());
        let completions = &cluster.completions[..];
        assert!(matches!(
            completions,
            [Completion::StartFailed(StartFailure::NotListening { .. })]
        ));
    }
}

#[test]
fn a_process_that_ignores_its_send_buffer_loses_the_session() {
    for spare_mode in SPARE_MODES {
        let run_step = |record: &Record<'_>| {
            let mut bytes = run_echo_step(record);
            let update = Output::Update { player: PlayerIndex(0), payload: &[0; 60_000] };
            (0..20).for_each(|_| encode_into(&update, &mut bytes));
            bytes
        };
        let mut cluster =
            Cluster::start_match(run_step, spare_mode, Mutator::new(Target::Nothing, 0));
        cluster.run_for(Duration::from_secs(1));
        let expected = DisconnectReason::Closed(CloseReason::TooSlow);
        assert_eq!(cluster.player.get_disconnect_reason(), Some(&expected));
    }
}
