//! `sendfile` and `sendmmsg`, which transfer everything that a blocking `write` would.

use libc::*;
use understudy_kernel::{Interruption, Outcome, get_player_address};

use crate::*;

const THREAD: u32 = 101;

/// Returns the payloads of the updates since the last call, and discards all outputs.
fn take_updates(machine: &mut Machine) -> Vec<u8> {
    let encoded = std::mem::take(&mut machine.guest.encoded_outputs);
    let payloads = SequenceDecoder::new(&encoded).filter_map(|output| match output.unwrap() {
        Output::Update { payload, .. } => Some(payload),
        _ => None,
    });
    payloads.flatten().copied().collect()
}

/// Repeats a syscall, while [`PLAYER`] acknowledges all updates. Returns its result and those updates.
fn complete_syscall(machine: &mut Machine, number: i64, arguments: [u64; 6]) -> (i64, Vec<u8>) {
    let mut received = Vec::new();
    loop {
        let outcome = machine.attempt_syscall(THREAD, number, arguments);
        let updates = take_updates(machine);
        assert!(updates.len() <= understudy_kernel::MAX_SYSCALL_OUTPUT_BYTES);
        received.extend_from_slice(&updates);
        if let Outcome::Done(result) = outcome {
            return (result, received);
        }
        assert!(!updates.is_empty(), "{outcome:?} without progress");
        machine.restore_kernel();
        let byte_count = received.len() as u64;
        machine.apply_event(Event::UpdatesAcknowledged {
            player: PLAYER,
            update_count: 0,
            byte_count,
        });
    }
}

fn create_content(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn create_file(machine: &mut Machine, content: &[u8]) -> i64 {
    let file = machine.open_path("/tmp/map", O_CREAT | O_RDWR);
    assert_eq!(machine.write_bytes(file, content), content.len() as i64);
    assert_eq!(run_syscall!(machine, SYS_lseek, file, 0, SEEK_SET), 0);
    file
}

/// Returns a `struct mmsghdr` for each of `vectors`.
fn create_headers(vectors: &[[u64; 2]]) -> Vec<[u64; 8]> {
    vectors.iter().map(|vector| [0, 0, vector.as_ptr() as u64, 1, 0, 0, 0, 0]).collect()
}

fn list_vectors(content: &[u8], message_length: usize) -> Vec<[u64; 2]> {
    content.chunks(message_length).map(|it| [it.as_ptr() as u64, it.len() as u64]).collect()
}

#[test]
fn a_blocking_sendfile_sends_the_whole_file() {
    let mut machine = create_machine();
    let (socket, content) = (machine.accept_player(0), create_content(2_500_000));
    let file = create_file(&mut machine, &content);
    let mut offset = 7u64;
    let arguments = pack_arguments!(socket, file, &raw mut offset, u32::MAX);
    let (result, received) = complete_syscall(&mut machine, SYS_sendfile, arguments);
    assert_eq!((result, offset), (2_499_993, 2_500_000));
    assert!(received == content[7..]);

    let copy = machine.open_path("/tmp/copy", O_CREAT | O_RDWR);
    assert_eq!(run_syscall!(machine, SYS_sendfile, copy, file, 0, 2_400_000), 2_400_000);
}

#[test]
fn sendfile_to_a_pipe_blocks_only_while_the_pipe_is_full() {
    for capacity in [65_536, 1 << 20] {
        let mut machine = create_machine();
        let file = create_file(&mut machine, &create_content(2_000_000));
        let mut ends = [0i32; 2];
        assert_eq!(run_syscall!(machine, SYS_pipe, ends.as_mut_ptr()), 0);
        assert_eq!(run_syscall!(machine, SYS_fcntl, ends[1], F_SETPIPE_SZ, capacity), capacity);
        let arguments = pack_arguments!(ends[1], file, 0, 2_000_000);
        for expected in [Outcome::Done(capacity), Outcome::Blocked { deadline: None }] {
            assert_eq!(machine.attempt_syscall(THREAD, SYS_sendfile, arguments), expected);
        }
        assert_eq!(run_syscall!(machine, SYS_lseek, file, 0, SEEK_CUR), capacity);
    }
}

#[test]
fn copy_file_range_within_one_file_never_reads_its_own_output() {
    let mut machine = create_machine();
    let file = create_file(&mut machine, &create_content(2 << 20));
    for (output_offset, expected) in [(2 << 20, 2 << 20), (1u64 << 20, negate_errno(EINVAL))] {
        let mut offsets = [0, output_offset];
        let (input, output) = (&raw mut offsets[0], &raw mut offsets[1]);
        let result = run_syscall!(machine, SYS_copy_file_range, file, input, file, output, 8 << 20);
        assert_eq!(result, expected);
    }
}

#[test]
fn a_copy_to_a_file_that_appends_fails() {
    let mut machine = create_machine();
    let input = create_file(&mut machine, b"data");
    let output = machine.open_path("/tmp/log", O_CREAT | O_WRONLY | O_APPEND);
    assert_eq!(run_syscall!(machine, SYS_sendfile, output, input, 0, 4), negate_errno(EINVAL));
    assert_eq!(
        run_syscall!(machine, SYS_copy_file_range, input, 0, output, 0, 4),
        negate_errno(EBADF)
    );
}

#[test]
fn an_allocation_that_keeps_the_size_is_reported_as_a_modification() {
    let mut machine = create_machine();
    let file = create_file(&mut machine, b"data");
    let inotify = run_syscall!(machine, SYS_inotify_init1, IN_NONBLOCK);
    run_syscall!(machine, SYS_inotify_add_watch, inotify, c"/tmp/map".as_ptr(), IN_MODIFY);
    assert_eq!(run_syscall!(machine, SYS_fallocate, file, FALLOC_FL_KEEP_SIZE, 0, 4096), 0);
    assert_eq!(machine.read_bytes(inotify, 64).unwrap()[4..8], IN_MODIFY.to_ne_bytes());
}

#[test]
fn an_interrupted_sendfile_returns_the_count_by_which_the_offset_has_advanced() {
    let mut machine = create_machine();
    let socket = machine.accept_player(0);
    let file = create_file(&mut machine, &create_content(600_000));
    let outcome =
        machine.attempt_syscall(THREAD, SYS_sendfile, pack_arguments!(socket, file, 0, 600_000));
    assert_eq!(outcome, Outcome::Blocked { deadline: None });
    let count = take_updates(&mut machine).len() as i64;
    assert_eq!(
        machine.kernel.interrupt_syscall(&mut machine.guest, THREAD),
        Interruption::Done(count)
    );
    assert_eq!(run_syscall!(machine, SYS_lseek, file, 0, SEEK_CUR), count);
}

#[test]
fn a_blocking_sendmmsg_sends_every_message_of_a_stream_whole() {
    let mut machine = create_machine();
    let (socket, content) = (machine.accept_player(0), create_content(900_000));
    let vectors = list_vectors(&content, 300_000);
    let mut headers = create_headers(&vectors);
    let arguments = pack_arguments!(socket, headers.as_mut_ptr(), 3, 0);
    assert!(complete_syscall(&mut machine, SYS_sendmmsg, arguments) == (3, content.clone()));
    assert!(headers.iter().all(|header| header[7] == 300_000));

    // A message that is sent in part is the last one.
    machine.apply_event(Event::UpdatesAcknowledged {
        player: PLAYER,
        update_count: 0,
        byte_count: 900_000,
    });
    assert_eq!(
        run_syscall!(machine, SYS_sendmmsg, socket, headers.as_mut_ptr(), 3, MSG_DONTWAIT),
        1
    );
    assert_eq!(headers[0][7], take_updates(&mut machine).len() as u64);
}

#[test]
fn sendmmsg_sends_more_datagrams_than_one_attempt_may_output() {
    let mut machine = create_machine();
    let socket = machine.open_server("0.0.0.0", UDP_PORT, 0);
    machine.join_player(PLAYER, UDP_PORT);
    assert_eq!(machine.apply_address(SYS_connect, socket, get_player_address(PLAYER, false)), 0);
    let content = create_content(3_000_000);
    let vectors = list_vectors(&content, 3_000);
    let mut headers = create_headers(&vectors);
    let arguments = pack_arguments!(socket, headers.as_mut_ptr(), 1_000, 0);
    assert!(complete_syscall(&mut machine, SYS_sendmmsg, arguments) == (1_000, content));
}
