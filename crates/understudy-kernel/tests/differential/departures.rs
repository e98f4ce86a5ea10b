//! Compares a departing TCP player with a client on Linux, for every short order of syscalls.
//!
//! The events of a departure reach a match one by one, so each state between them must be one that Linux has.

use std::io::Write;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use libc::*;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::Event;
use understudy_protocol::program::{Port, ProgramSpec, Transport};

use crate::Linux;
use crate::support::machine::Machine;
use crate::support::system::System;

const PLAYER: PlayerIndex = PlayerIndex(0);
const PORT: Port = Port { transport: Transport::Tcp, number: 7777 };
const UPLOAD: &[u8] = b"input";
const SEQUENCE_LENGTH: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Syscall {
    ReadPart,
    ReadAll,
    Peek,
    Write,
    Poll,
    GetError,
    GetPeerName,
}

const SYSCALLS: [Syscall; 7] = {
    use Syscall::*;
    [ReadPart, ReadAll, Peek, Write, Poll, GetError, GetPeerName]
};

#[derive(Debug, Clone, Copy)]
enum Step {
    Upload,
    End,
    Refusal { has_input_end: bool },
    Stall,
    Leave,
}

/// What the client on Linux does after it has sent `upload`.
#[derive(Debug, Clone, Copy)]
struct Client {
    upload: &'static [u8],
    sends_fin: bool,
    sends_reset: bool,
}

/// Returns each state of a player, with the client that must give the same results on Linux.
fn list_departures() -> Vec<(Vec<Step>, Client)> {
    use Step::*;
    let mut departures = Vec::new();
    for upload in [&[], UPLOAD] {
        let mut add_departure = |steps: &[Step], sends_fin, sends_reset| {
            let steps = (!upload.is_empty()).then_some(&Upload).into_iter().chain(steps);
            departures.push((steps.copied().collect(), Client { upload, sends_fin, sends_reset }));
        };
        let [abort, refusal] = [false, true].map(|has_input_end| Refusal { has_input_end });
        add_departure(&[End], true, false);
        add_departure(&[Leave], false, true);
        add_departure(&[End, Leave], true, true);
        add_departure(&[abort], false, false);
        add_departure(&[abort, Leave], false, true);
        add_departure(&[abort, Stall, Leave], false, true);
        add_departure(&[refusal], false, false);
        add_departure(&[refusal, Stall], false, false);
        add_departure(&[refusal, End], true, false);
        add_departure(&[End, refusal], true, false);
        add_departure(&[refusal, End, Leave], true, true);
        add_departure(&[End, refusal, Stall, Leave], true, true);
        add_departure(&[refusal, Stall, Leave], false, true);
        add_departure(&[abort, Stall], false, !upload.is_empty());
    }
    departures
}

/// Runs `syscalls`. If `stops_when_drained`, the sequence ends with the read of the last byte of `UPLOAD`.
fn run_sequence(
    system: &mut dyn System,
    descriptor: i64,
    syscalls: &[Syscall],
    stops_when_drained: bool,
) -> Vec<String> {
    let (mut results, mut read_count) = (Vec::new(), 0);
    for &syscall in syscalls {
        let result = match syscall {
            Syscall::ReadPart | Syscall::ReadAll => {
                let capacity = if syscall == Syscall::ReadPart { 2 } else { 100 };
                let result = system.receive_from(descriptor, capacity, 0).0;
                read_count += result.max(0) as usize;
                result
            }
            Syscall::Peek => system.receive_from(descriptor, 100, MSG_PEEK | MSG_WAITALL).0,
            Syscall::Write => {
                run_syscall!(system, SYS_sendto, descriptor, b"x".as_ptr(), 1, MSG_NOSIGNAL)
            }
            Syscall::Poll => system.poll_descriptor(descriptor).into(),
            Syscall::GetError => {
                crate::sockets::get_option(system, descriptor, SOL_SOCKET, SO_ERROR).1.into()
            }
            Syscall::GetPeerName => system.query_address(SYS_getpeername, descriptor).0,
        };
        results.push(format!("{syscall:?} = {result}"));
        if stops_when_drained && read_count == UPLOAD.len() {
            break;
        }
    }
    results
}

fn wait_for_events(stream: &TcpStream, events: i16) {
    let mut entry = pollfd { fd: stream.as_raw_fd(), events, revents: 0 };
    assert_eq!(run_syscall!(Linux, SYS_poll, &raw mut entry, 1, 60_000), 1, "events = {events}");
}

/// Closes `stream` with a reset, which also leaves no port in `TIME_WAIT`.
fn abort_stream(stream: TcpStream) {
    let (value, descriptor) = (linger { l_onoff: 1, l_linger: 0 }, stream.as_raw_fd());
    let result =
        run_syscall!(Linux, SYS_setsockopt, descriptor, SOL_SOCKET, SO_LINGER, &raw const value, 8);
    assert_eq!(result, 0);
}

/// Returns the accepted connection of `client`, and the socket of the client if that is still open.
fn connect_client(listener: &TcpListener, client: Client) -> (TcpStream, Option<TcpStream>) {
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let connection = listener.accept().unwrap().0;
    connection.set_nonblocking(true).unwrap();
    if !client.upload.is_empty() {
        stream.write_all(client.upload).unwrap();
        wait_for_events(&connection, POLLIN);
    }
    if client.sends_fin {
        stream.shutdown(Shutdown::Write).unwrap();
        wait_for_events(&connection, POLLRDHUP);
    }
    if !client.sends_reset {
        return (connection, Some(stream));
    }
    abort_stream(stream);
    wait_for_events(&connection, POLLERR);
    (connection, None)
}

/// Returns a machine and the accepted connection of a player that has gone through `steps`.
fn connect_player(steps: &[Step]) -> (Machine, i64) {
    let program = ProgramSpec { ports: vec![PORT], ..ProgramSpec::new("/server", Vec::new()) };
    let mut machine = Machine::new(&program);
    let listener = run_syscall!(machine, SYS_socket, AF_INET, SOCK_STREAM, 0);
    let address = SocketAddr::from(([0; 4], PORT.number));
    assert_eq!(machine.apply_address(SYS_bind, listener, address), 0);
    assert_eq!(run_syscall!(machine, SYS_listen, listener, 1), 0);
    let player = PLAYER;
    machine.apply_event(Event::Join { player, port: PORT, identity: &[] });
    let connection = machine.query_address(SYS_accept4, listener).0;
    for &step in steps {
        match step {
            Step::Upload => machine.apply_event(Event::Input { player, payload: UPLOAD }),
            Step::End => machine.apply_event(Event::InputEnd { player }),
            Step::Refusal { has_input_end } => {
                machine.apply_event(Event::UpdatesRefused { player, has_input_end })
            }
            Step::Stall => {
                machine.guest.time = machine.guest.time + Duration::from_secs(1);
                machine.kernel.advance_time(machine.guest.time);
            }
            Step::Leave => machine.apply_event(Event::Leave { player }),
        }
    }
    (machine, connection)
}

pub fn compare_departures() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for (steps, client) in list_departures() {
        // Once its inbox is empty, such a socket waits for the rest of the upload again.
        let stops_when_drained = client.sends_reset && !matches!(steps.last(), Some(Step::Leave));
        for number in 0..SYSCALLS.len().pow(SEQUENCE_LENGTH) {
            let syscalls: Vec<Syscall> = (0..SEQUENCE_LENGTH)
                .map(|index| SYSCALLS[number / SYSCALLS.len().pow(index) % SYSCALLS.len()])
                .collect();
            let (connection, _stream) = connect_client(&listener, client);
            let descriptor = connection.as_raw_fd().into();
            let expected = run_sequence(&mut Linux, descriptor, &syscalls, stops_when_drained);
            abort_stream(connection);
            let (mut machine, descriptor) = connect_player(&steps);
            let actual = run_sequence(&mut machine, descriptor, &syscalls, stops_when_drained);
            assert_eq!(actual, expected, "steps = {steps:?}, client = {client:?}");
        }
    }
}
