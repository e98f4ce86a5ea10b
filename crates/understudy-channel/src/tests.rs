//! Both ends together, with a thread in place of the process.

use std::io::Write;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use rustix::event::{Timespec, epoll};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::log::MAX_RECORD_BYTES;
use understudy_protocol::time::GuestTime;

use crate::StepMode;
use crate::agent::{
    AgentEnd, ChannelError, MAX_UNREAD_NOTIFICATION_COUNT, RELEASE_RECORD_COUNT, StepEnd,
    create_channel,
};
use crate::content::ContentClient;
use crate::content::StoredContent;
use crate::descriptors::receive_message;
use crate::frames::{FrameReader, FrameWriter};
use crate::process::{ProcessChannel, Request, Urgency};
use crate::shared_memory::SharedMemory;

const URGENT: Urgency = Urgency { has_effects: true, is_long: false, deadline: GuestTime(0) };

fn connect_ends() -> (AgentEnd, ProcessChannel, ContentClient) {
    let (agent, descriptors) = create_channel().unwrap();
    let (process, content) = ProcessChannel::from_descriptors(descriptors).unwrap();
    (agent, process, content)
}

fn poll_outputs(steps: &mut StepEnd) -> Result<Vec<Vec<u8>>, ChannelError> {
    let (mut outputs, mut buffer) = (Vec::new(), Vec::new());
    while steps.poll_output(&mut buffer)? {
        outputs.push(buffer.clone());
    }
    Ok(outputs)
}

#[test]
fn frees_the_pages_of_a_burst_after_a_period_without_use() {
    let (AgentEnd { mut steps, .. }, descriptors) = create_channel().unwrap();
    let (_, [file, _]) = receive_message(descriptors.control.as_fd()).unwrap();
    let memory = SharedMemory::map_file(file.as_fd()).unwrap();
    let (mut reader, mut writer) = (FrameReader::default(), FrameWriter::default());
    let mut measure_after_echo = |record_count: u64| {
        let (records, mut buffer) = (vec![vec![7; 50]; record_count as usize], Vec::new());
        for record in &records {
            steps.submit_record(record);
            steps.flush_records().unwrap();
            reader.read_frame(memory.get_record_ring(), MAX_RECORD_BYTES, &mut buffer).unwrap();
            writer.write_frame(memory.get_output_ring(), 0, &[&buffer]).unwrap();
            writer.flush_frames(memory.get_output_ring()).unwrap();
        }
        assert_eq!(poll_outputs(&mut steps), Ok(records));
        rustix::fs::fstat(&file).unwrap().st_blocks
    };
    let expected_block_count = measure_after_echo(1);
    let burst_block_count = measure_after_echo(2 * RELEASE_RECORD_COUNT);
    assert!(burst_block_count > expected_block_count);
    let block_counts: Vec<_> = (0..=RELEASE_RECORD_COUNT).map(|_| measure_after_echo(1)).collect();
    assert_eq!(block_counts.first(), Some(&burst_block_count));
    assert_eq!(block_counts.last(), Some(&expected_block_count));
}

#[test]
fn echoes_records_of_every_size_without_losing_a_wake_up() {
    let (AgentEnd { mut steps, mut control, .. }, descriptors) = create_channel().unwrap();
    let process = thread::spawn(move || {
        let (mut channel, _) = ProcessChannel::from_descriptors(descriptors).unwrap();
        let mut record = Vec::new();
        while channel.receive_request(&mut record).unwrap() == Request::Record {
            let (first, second) = record.split_at(record.len() / 3);
            let urgency = Urgency { has_effects: record.len() % 4 == 0, ..URGENT };
            channel.send_output(&[first, second], urgency).unwrap();
        }
    });
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
    let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
    epoll::add(&poller, steps.get_event_descriptor(), epoll::EventData::new_u64(0), flags).unwrap();

    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..3_000 {
        let mut records = vec![Vec::new(); random.usize(1..5)];
        for record in &mut records {
            let scale = random.u32(..19);
            record.resize(
                if round == 100 { MAX_RECORD_BYTES } else { random.usize(..1 << scale) },
                0,
            );
            random.fill(record);
            steps.submit_record(record);
        }
        steps.flush_records().unwrap();
        let mut outputs = Vec::new();
        while outputs.len() < records.len() {
            let mut events = Vec::with_capacity(1);
            let timeout = Timespec { tv_sec: 60, tv_nsec: 0 };
            epoll::wait(&poller, rustix::buffer::spare_capacity(&mut events), Some(&timeout))
                .unwrap();
            assert_eq!(events.len(), 1, "round {round}: no event within the timeout");
            if round % 1_000 > 100 {
                steps.record_open_event();
            }
            outputs.extend(poll_outputs(&mut steps).unwrap());
        }
        assert!(outputs == records, "round {round}");
    }
    control.announce_request();
    process.join().unwrap();
}

#[test]
fn restarts_a_ring_only_when_it_is_empty() {
    let (memory, _) = SharedMemory::create_mapping().unwrap();
    let ring = memory.get_record_ring();
    let (mut writer, mut reader, mut buffer) =
        (FrameWriter::default(), FrameReader::default(), Vec::new());
    for round in 0..3 {
        for payload in [[round; 2], [round + 10; 2]] {
            writer.write_frame(ring, 0, &[&payload]).unwrap();
            writer.flush_frames(ring).unwrap();
        }
        assert_eq!(ring.positions.origin.load(SeqCst), 20 * u32::from(round));
        for expected in [[round; 2], [round + 10; 2]] {
            reader.read_frame(ring, 2, &mut buffer).unwrap();
            assert_eq!(buffer, expected);
        }
    }
}

#[test]
fn outputs_that_are_not_urgent_share_one_notification() {
    let (AgentEnd { mut steps, .. }, mut process, _) = connect_ends();
    (0..4).for_each(|_| steps.submit_record(b"record"));
    steps.flush_records().unwrap();
    for has_effects in [false, false, true] {
        let urgency = Urgency { has_effects, ..URGENT };
        process.receive_request(&mut Vec::new()).unwrap();
        process.send_output(&[b"output"], urgency).unwrap();
        let notification_count = rustix::io::ioctl_fionread(steps.get_event_descriptor()).unwrap();
        assert_eq!(notification_count, u64::from(has_effects));
    }
    assert_eq!(poll_outputs(&mut steps).unwrap().len(), 3);
}

fn count_notifications(steps: &StepEnd) -> u64 {
    rustix::io::ioctl_fionread(steps.get_event_descriptor()).unwrap()
}

#[test]
fn a_batch_is_announced_after_its_last_record_or_a_long_step() {
    let (AgentEnd { mut steps, .. }, mut process, _) = connect_ends();
    let mode = StepMode { is_batched: true, is_unmeasured: true };
    steps.set_step_mode(mode);
    (0..4).for_each(|_| steps.submit_record(b"record"));
    steps.flush_records().unwrap();
    for is_long in [false, false, true] {
        process.receive_request(&mut Vec::new()).unwrap();
        assert_eq!(process.get_step_mode(), mode);
        process.send_output(&[b"output"], Urgency { is_long, ..URGENT }).unwrap();
        assert_eq!(count_notifications(&steps), u64::from(is_long));
    }
    assert_eq!(poll_outputs(&mut steps).unwrap().len(), 3);

    process.receive_request(&mut Vec::new()).unwrap();
    process.send_output(&[b"output"], URGENT).unwrap();
    assert_eq!(count_notifications(&steps), 0);
    assert_eq!(process.poll_request(&mut Vec::new()).unwrap(), None);
    assert_eq!(count_notifications(&steps), 1);
}

#[test]
fn open_events_leave_a_bounded_number_of_notifications_unread() {
    let (AgentEnd { mut steps, .. }, mut process, _) = connect_ends();
    let mut run_step = |_| {
        steps.submit_record(b"record");
        steps.flush_records().unwrap();
        process.receive_request(&mut Vec::new()).unwrap();
        process.send_output(&[b"output"], URGENT).unwrap();
        steps.record_open_event();
        assert_eq!(poll_outputs(&mut steps).unwrap().len(), 1);
        count_notifications(&steps) as u32
    };
    let max_count = (0..3 * MAX_UNREAD_NOTIFICATION_COUNT).map(&mut run_step).max().unwrap();
    assert!((100..=MAX_UNREAD_NOTIFICATION_COUNT).contains(&max_count), "{max_count}");
    drop(process);
    assert_eq!(poll_outputs(&mut steps), Err(ChannelError::Closed));
}

#[test]
fn omits_the_notification_only_for_an_output_that_can_wait_until_the_horizon() {
    let cases = [
        (100, false, false, false, 0),
        (100, false, false, true, 1),
        (99, false, false, false, 1),
        (100, true, false, false, 1),
        (100, true, true, false, 0),
        (99, true, true, false, 1),
    ];
    for (deadline, has_effects, includes_effects, is_deferral_over, expected_count) in cases {
        let urgency = Urgency { has_effects, deadline: GuestTime(deadline), ..URGENT };
        let (AgentEnd { mut steps, mut control, .. }, mut process, _) = connect_ends();
        let mut buffer = Vec::new();
        steps.submit_record(b"record");
        steps.defer_outputs(GuestTime(100), includes_effects);
        steps.flush_records().unwrap();
        process.receive_request(&mut buffer).unwrap();
        if is_deferral_over {
            assert_eq!(steps.take_deferred_output(&mut buffer), Ok(false));
        }
        process.send_output(&[b"output"], urgency).unwrap();
        control.announce_request();
        assert_eq!(process.receive_request(&mut buffer).unwrap(), Request::Control);
        let notification_count = rustix::io::ioctl_fionread(steps.get_event_descriptor()).unwrap();
        assert_eq!(notification_count, expected_count, "{urgency:?}");
        assert_eq!(steps.take_deferred_output(&mut buffer), Ok(true));
        assert_eq!(buffer, b"output");
    }
}

#[test]
fn discards_earlier_steps_even_while_an_output_is_incomplete() {
    let (AgentEnd { mut steps, mut control, .. }, mut process, _) = connect_ends();
    let mut record = Vec::new();
    steps.submit_record(b"running");
    steps.submit_record(b"queued");
    steps.flush_records().unwrap();
    assert_eq!(process.receive_request(&mut record).unwrap(), Request::Record);
    process.send_output(&[&[7; 200_000]], URGENT).unwrap();

    control.discard_steps();
    control.announce_request();
    assert_eq!(process.receive_request(&mut record).unwrap(), Request::Control);
    steps.submit_record(b"current");
    assert_eq!(poll_outputs(&mut steps), Ok(Vec::new()));
    assert_eq!(process.receive_request(&mut record).unwrap(), Request::Record);
    assert_eq!(record, b"current");
    process.send_output(&[b"answer"], URGENT).unwrap();
    assert_eq!(poll_outputs(&mut steps), Ok(vec![b"answer".to_vec()]));
}

#[test]
fn reports_the_last_output_and_the_diagnostics_of_a_dead_process() {
    let (AgentEnd { mut steps, .. }, descriptors) = create_channel().unwrap();
    rustix::io::write(&descriptors.notification, b"out of memory").unwrap();
    let (mut process, _) = ProcessChannel::from_descriptors(descriptors).unwrap();
    steps.submit_record(b"record");
    steps.flush_records().unwrap();
    process.receive_request(&mut Vec::new()).unwrap();
    process.send_output(&[b"last"], URGENT).unwrap();
    drop(process);
    assert_eq!(steps.poll_output(&mut Vec::new()), Ok(true));
    assert_eq!(steps.poll_output(&mut Vec::new()), Err(ChannelError::Closed));
    assert_eq!(steps.take_diagnostics(), "out of memory");
}

#[test]
fn refuses_an_oversized_record_and_an_output_without_a_record() {
    let (mut agent, _process, _) = connect_ends();
    agent.steps.submit_record(&vec![0; MAX_RECORD_BYTES + 1]);
    assert_eq!(
        agent.steps.flush_records(),
        Err(ChannelError::RecordTooLarge(MAX_RECORD_BYTES + 1))
    );

    let (mut agent, mut process, _) = connect_ends();
    process.send_output(&[b"unsolicited"], URGENT).unwrap();
    assert_eq!(poll_outputs(&mut agent.steps), Err(ChannelError::UnexpectedOutput));
}

#[test]
fn survives_corrupt_shared_memory() {
    let mut failure_count = 0;
    for seed in 0..1_000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (AgentEnd { mut steps, .. }, descriptors) = create_channel().unwrap();
        let (_, [file, _content]) = receive_message(descriptors.control.as_fd()).unwrap();
        assert!(rustix::fs::ftruncate(&file, 0).is_err());
        let memory = SharedMemory::map_file(file.as_fd()).unwrap();
        let mut output_count = 0;
        for record_count in 1..20 {
            let (records, outputs) = (memory.get_record_ring(), memory.get_output_ring());
            let scale = random.u32(1..32);
            let value = random.u32(..1 << scale);
            match random.u8(..4) {
                0 => records.positions.read.store(value, SeqCst),
                1 => {
                    outputs.positions.origin.store(value.rotate_left(7), SeqCst);
                    outputs.positions.written.store(value, SeqCst);
                }
                2 => outputs.positions.has_backlog.store(value, SeqCst),
                _ => outputs.write_bytes(random.u32(..64), &value.to_le_bytes()),
            }
            steps.submit_record(&vec![1; random.usize(..30_000)]);
            let Ok(polled) = steps.flush_records().and_then(|()| poll_outputs(&mut steps)) else {
                failure_count += 1;
                break;
            };
            output_count += polled.len();
            assert!(output_count <= record_count, "seed {seed}");
        }
    }
    assert!(failure_count > 900, "only {failure_count} corruptions were detected");
}

#[test]
fn passes_content_as_a_descriptor_or_an_errno() {
    let (AgentEnd { content: server, .. }, descriptors) = create_channel().unwrap();
    let process = thread::spawn(move || {
        let (_channel, client) = ProcessChannel::from_descriptors(descriptors).unwrap();
        [1, 2, 3].map(|byte| match client.open_content(&ContentHash([byte; 32])) {
            Ok(StoredContent::File(file)) => format!("file of {}", file.metadata().unwrap().len()),
            Ok(StoredContent::Pack(file)) => format!("pack of {}", file.metadata().unwrap().len()),
            Err(error) => error.kind().to_string(),
        })
    });
    let open_content = |hash: ContentHash| {
        let file = rustix::fs::memfd_create("content", rustix::fs::MemfdFlags::CLOEXEC)?;
        let mut file = std::fs::File::from(file);
        file.write_all(b"map")?;
        match hash.0[0] {
            1 => Ok(StoredContent::File(file)),
            2 => Ok(StoredContent::Pack(file)),
            _ => Err(rustix::io::Errno::NOENT.into()),
        }
    };
    while let Ok(request) = server.receive_request() {
        match request {
            Some(hash) => server.send_reply(open_content(hash)).unwrap(),
            None => thread::yield_now(),
        }
    }
    assert_eq!(process.join().unwrap(), ["file of 3", "pack of 3", "entity not found"]);
}
