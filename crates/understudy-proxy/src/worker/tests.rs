//! A worker that is driven by hand, without an agent.

use understudy_client::{ConnectToken, Port, get_wildcard_address};

use super::*;
use crate::admission::{CLOSING_TIMEOUT, EVICTION_SILENCE};
use crate::tokens::tests::{TCP_PORT, UDP_PORT, create_token};
use crate::{Forwarding, SharedToken};

impl Worker {
    /// Returns a worker for `listeners`, which is not empty.
    pub(super) fn new(
        listeners: Vec<Listener>,
        udp_idle_timeout: Duration,
    ) -> io::Result<(Self, CommandSender)> {
        let address = get_wildcard_address(&listeners[0].forwarding.token.get_token());
        let (mut worker, commands) =
            Self::create_worker(address, udp_idle_timeout, Metrics::default())?;
        listeners.into_iter().try_for_each(|listener| worker.add_listener(listener))?;
        Ok((worker, commands))
    }
}

#[test]
fn a_closing_session_of_another_worker_delays_the_eviction_of_a_silent_client() {
    let listen_address = ([127, 0, 0, 1], 0).into();
    let other_port = Port { number: 2, ..TCP_PORT };
    let token = SharedToken::new(ConnectToken {
        ports: vec![UDP_PORT, TCP_PORT, other_port],
        ..create_token(1, 1, 2)
    });
    let [(mut udp_worker, _), (mut old_worker, _), (mut worker, address)] =
        [UDP_PORT, TCP_PORT, other_port].map(|port| {
            let forwarding = Forwarding { listen_address, port, token: token.clone() };
            let (listener, address) = Listener::bind_socket(forwarding).unwrap();
            (Worker::new(vec![listener], Duration::MAX).unwrap().0, address)
        });
    let (start, listener) = (HostTime(0), &mut udp_worker.listeners[0]);
    let udp_session =
        udp_worker.table.find_udp_session(start, (0, listener), listen_address).unwrap();
    let now = start + EVICTION_SILENCE;
    udp_session.publish_state(now);
    old_worker.table.add_session(now, (0, &old_worker.listeners[0]), address, Peer::Detached);
    let _client = std::net::TcpStream::connect(address).unwrap();
    while worker.listeners[0].waiting_client.is_none() {
        worker.accept_connection(now, 0).unwrap();
    }
    for delay in [CLOSE_DETECTION_DELAY, CLOSING_TIMEOUT / 2, CLOSING_TIMEOUT * 3 / 2] {
        old_worker.drive_session(now + delay, 0);
        worker.accept_connection(now + delay, 0).unwrap();
        udp_session.fulfill_offer(now + delay);
        assert_eq!(udp_session.connection.accepts_inputs(), delay < CLOSING_TIMEOUT, "{delay:?}");
    }
}

#[test]
fn forwards_a_burst_of_datagrams_that_exceeds_the_window() {
    const DATAGRAM_COUNT: u64 = 400;
    let (now, listen_address) = (HostTime(0), ([127, 0, 0, 1], 0).into());
    let token = SharedToken::new(create_token(1, 1, 2));
    let (listener, address) =
        Listener::bind_socket(Forwarding { listen_address, port: UDP_PORT, token }).unwrap();
    let (mut worker, _waker) = Worker::new(vec![listener], Duration::MAX).unwrap();
    let client = UdpSocket::bind(listen_address).unwrap();
    for _ in 0..DATAGRAM_COUNT {
        client.send_to(&[0; 1_000], address).unwrap();
        while worker.receive_local_datagrams(now, 0).unwrap() == 0 {}
    }
    // A new connection stands for one whose window has opened.
    let (connection, _) = worker.listeners[0].create_connection(now, address, None).unwrap();
    let mut full_connection =
        std::mem::replace(&mut worker.table.sessions[0].connection, connection);
    worker.drive_session(now, 0);
    let connections = [&mut full_connection, &mut worker.table.sessions[0].connection];
    let input_counts = connections.map(|it| it.send_input(&[]).unwrap() - 1);
    assert_eq!(input_counts.iter().sum::<u64>(), DATAGRAM_COUNT);
}

#[test]
fn a_session_with_unacknowledged_inputs_leaves_before_the_worker_stops() {
    let (now, listen_address) = (HostTime(0), ([127, 0, 0, 1], 0).into());
    let token = SharedToken::new(create_token(1, 1, 1));
    let forwarding = Forwarding { listen_address, port: UDP_PORT, token };
    let (listener, _) = Listener::bind_socket(forwarding).unwrap();
    let (mut worker, _waker) = Worker::new(vec![listener], Duration::MAX).unwrap();
    let session = worker.table.find_udp_session(now, (0, &mut worker.listeners[0]), listen_address);
    session.unwrap().connection.send_input(b"unread").unwrap();
    worker.close_sessions(now);
    let connection = &mut worker.table.sessions[0].connection;
    let last_time = HostTime(worker.stop_deadline.unwrap().0 - 1);
    connection.poll_transmit(last_time, &mut worker.packet_buffer);
    assert!(connection.get_disconnect_reason().is_some());
}
