//! The memory of the replicas after a burst of inputs.

use std::time::Duration;

use understudy_protocol::codec::{encode_into, encode_value};
use understudy_protocol::log::{Event, Record};
use understudy_protocol::output::Output;
use understudy_protocol::spare::SpareMode;
use understudy_testing::CountingAllocator;

use crate::cluster::{Cluster, PORT};
use crate::mutator::{Mutator, Target};
use crate::{SPARE_MODES, create_status};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Answers each input, which is its number, with an update.
fn run_reply_step(record: &Record<'_>) -> Vec<u8> {
    let mut bytes = encode_value(&create_status(record));
    encode_into(&Output::Listening(PORT), &mut bytes);
    for event in record.iterate_events() {
        if let Ok(Event::Input { player, payload }) = event {
            let input_count = u64::from_le_bytes(payload.try_into().unwrap());
            encode_into(&Output::InputsConsumed { player, input_count }, &mut bytes);
            encode_into(&Output::Update { player, payload: &[0; 100] }, &mut bytes);
        }
    }
    bytes
}

#[test]
fn memory_returns_to_its_level_after_a_burst() {
    SPARE_MODES.into_iter().for_each(check_memory_after_burst);
}

fn check_memory_after_burst(spare_mode: SpareMode) {
    let mut cluster =
        Cluster::start_match(run_reply_step, spare_mode, Mutator::new(Target::Nothing, 0));
    cluster.run_for(Duration::from_millis(300));
    let mut input_count = 0_u64;
    let mut measure_after_burst = |burst_length: usize| {
        for batch_length in [burst_length].into_iter().chain([1; 600]) {
            for _ in 0..batch_length {
                input_count += 1;
                cluster.player.send_input(&input_count.to_le_bytes()).unwrap();
            }
            cluster.run_for(Duration::from_millis(50));
        }
        assert_eq!(cluster.player.get_acknowledged_input_count(), input_count);
        ALLOCATOR.get_live_bytes()
    };
    let initial_bytes = measure_after_burst(1);
    let retained_bytes = measure_after_burst(2000) - initial_bytes;
    assert!(retained_bytes < 4 << 10, "{spare_mode:?}: {retained_bytes} bytes stay allocated");
}
