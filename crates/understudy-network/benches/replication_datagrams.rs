//! The CPU time that the datagrams between hosts take for one tick of one match, by commit pattern.
//! Four threads stand for four hosts, and exchange sealed datagrams over loopback.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::time::{ClockId, clock_gettime};
use understudy_network::datagram::{DatagramOpener, DatagramSealer};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::token::ClusterKey;

const HOST_COUNT: usize = 4;
const TICK_INTERVAL: Duration = Duration::from_nanos(33_333_333);
const TICK_COUNT: u32 = 90;
const FRAGMENT_BYTES: usize = 1_024;
const HEADER_BYTES: usize = 80;

/// Which datagrams a tick causes.
#[derive(Debug, Clone, Copy)]
enum Pattern {
    /// The record to the backup and its answer. Two spares get a batch in every third tick.
    TwoMembers,
    /// The record to the backup, and a digest entry to two followers. The third gets batches.
    ThriftyQuorum,
    /// The record to the backup, and a digest entry to all three followers.
    Quorum,
}

impl Pattern {
    /// Returns the bytes of each flush of `tick`, with the index of its follower and whether it is answered.
    fn list_flushes(self, tick: u32, record_bytes: usize) -> Vec<(usize, usize, bool)> {
        let (mut flushes, batch_followers) = match self {
            Self::TwoMembers => (vec![(record_bytes, 1, true)], 2..4),
            Self::ThriftyQuorum => {
                (vec![(record_bytes, 1, false), (0, 1, true), (record_bytes, 2, true)], 3..4)
            }
            Self::Quorum => (
                vec![
                    (record_bytes, 1, false),
                    (0, 1, true),
                    (record_bytes, 2, true),
                    (record_bytes, 3, true),
                ],
                4..4,
            ),
        };
        flushes.extend(
            batch_followers
                .filter(|_| tick.is_multiple_of(3))
                .map(|it| (3 * record_bytes, it, true)),
        );
        flushes
    }
}

/// Runs one host, and returns its CPU time with the numbers of sent and received datagrams.
fn run_host(
    index: usize,
    sockets: &[UdpSocket],
    key: &ClusterKey,
    (pattern, match_count, record_bytes): (Pattern, u32, usize),
) -> (Duration, u64, u64) {
    let socket = &sockets[index];
    let addresses: Vec<SocketAddr> = sockets.iter().map(|it| it.local_addr().unwrap()).collect();
    let (mut sealer, mut opener) =
        (DatagramSealer::new(key, AgentId(index as u64), 0), DatagramOpener::new(key));
    let (mut sent_count, mut received_count, mut datagram, mut buffer) =
        (0, 0, Vec::new(), [0; 2_048]);
    let mut send_payload = |address: SocketAddr, byte_count: usize, needs_answer: bool| {
        let payload = [u8::from(needs_answer); HEADER_BYTES + FRAGMENT_BYTES];
        sealer.seal_datagram(
            Some(MatchId(1)),
            &payload[..HEADER_BYTES + byte_count],
            &mut datagram,
        );
        socket.send_to(&datagram, address).unwrap();
        sent_count += 1;
    };
    let started_at = Instant::now();
    // The last tick only receives.
    for slot in 0..(TICK_COUNT + 1) * match_count {
        let due_at = started_at + TICK_INTERVAL * slot / match_count;
        loop {
            while let Ok((length, source)) = socket.recv_from(&mut buffer) {
                received_count += 1;
                if opener.open_datagram(&mut buffer[..length]).unwrap().2[0] == 1 {
                    send_payload(source, 0, false);
                }
            }
            let Some(delay) = due_at.checked_duration_since(Instant::now()) else { break };
            poll(
                &mut [PollFd::new(socket, PollFlags::IN)],
                Some(&Timespec::try_from(delay).unwrap()),
            )
            .unwrap();
        }
        let tick = slot / match_count;
        let flushes = pattern.list_flushes(tick + slot % match_count, record_bytes);
        for (mut byte_count, follower, is_answered) in
            flushes.into_iter().filter(|_| tick < TICK_COUNT)
        {
            let address = addresses[(index + follower) % HOST_COUNT];
            while byte_count > FRAGMENT_BYTES {
                send_payload(address, FRAGMENT_BYTES, false);
                byte_count -= FRAGMENT_BYTES;
            }
            send_payload(address, byte_count, is_answered);
        }
    }
    (clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap(), sent_count, received_count)
}

fn main() {
    let key = ClusterKey::generate_key();
    println!(
        "| Record | Matches a host | Pattern | Datagrams a tick | CPU a tick, three runs | Lost |\n|---|---|---|---|---|---|"
    );
    for (record_bytes, match_count) in [(100, 20), (100, 150), (2_500, 20), (2_500, 150)] {
        let patterns = [Pattern::TwoMembers, Pattern::ThriftyQuorum, Pattern::Quorum];
        let mut results = patterns.map(|_| (Vec::new(), 0, 0));
        let tick_count = f64::from(TICK_COUNT * match_count) * HOST_COUNT as f64;
        for index in (0..patterns.len()).cycle().take(3 * patterns.len()) {
            let sockets = [(); HOST_COUNT].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
            sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
            let (sockets, key, load) =
                (&sockets, &key, (patterns[index], match_count, record_bytes));
            let hosts: [_; HOST_COUNT] = std::thread::scope(|scope| {
                std::array::from_fn(|host| scope.spawn(move || run_host(host, sockets, key, load)))
                    .map(|it| it.join().unwrap())
            });
            let cpu_time: Duration = hosts.iter().map(|host| host.0).sum();
            results[index].0.push(format!("{:.0}", cpu_time.as_secs_f64() * 1e6 / tick_count));
            results[index].1 += hosts.iter().map(|host| host.1).sum::<u64>();
            results[index].2 += hosts.iter().map(|host| host.2).sum::<u64>();
        }
        for (pattern, (times, sent_count, received_count)) in patterns.iter().zip(results) {
            let (datagram_count, lost_count) =
                (sent_count as f64 / tick_count / 3.0, sent_count - received_count);
            println!(
                "| {record_bytes} B | {match_count} | {pattern:?} | {datagram_count:.1} | {} µs | {lost_count} |",
                times.join(", ")
            );
        }
    }
}
