//! A relay against backends on loopback, with the test in the role of the virtual kernel.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::timeout;
use understudy_operator::gateway::GatewayLimits;
use understudy_protocol::gateway::{CONNECTION_WINDOW_BYTES, CREDIT_BYTES};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);
const FIRST: RequestId = RequestId(1);
const SECOND: RequestId = RequestId(2);

/// A relay whose destinations are `listener` by address and by the name `localhost`.
struct Fixture {
    relay: Relay,
    listener: TcpListener,
    address: SocketAddr,
}

impl Fixture {
    async fn with_limits(limits: &GatewayLimits) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let destinations = [address.to_string(), format!("localhost:{}", address.port())];
        let destinations = destinations.map(|text| text.parse().unwrap());
        Self { relay: Relay::new(destinations.into(), Resources::new(limits)), listener, address }
    }

    async fn new() -> Self {
        Self::with_limits(&GatewayLimits::default()).await
    }

    fn send_frame(&mut self, frame: MatchFrame<'_>) {
        self.relay.handle_frame(&encode_value(&frame)).unwrap();
    }

    async fn receive_frame(&mut self) -> Vec<u8> {
        timeout(TIMEOUT, self.relay.receive_frame()).await.unwrap()
    }

    async fn expect_partial_acknowledgement(&mut self) {
        let bytes = self.receive_frame().await;
        let frame = decode_value(&bytes).unwrap();
        assert!(matches!(frame, GatewayFrame::Acknowledged(FIRST, Some(_))), "{frame:?}");
    }

    /// Asserts the next frame that is not a credit or an acknowledgement.
    async fn expect_frame(&mut self, expected: GatewayFrame<'_>) {
        loop {
            match decode_value(&self.receive_frame().await).unwrap() {
                GatewayFrame::Credit(..) | GatewayFrame::Acknowledged(..) => {}
                frame => return assert_eq!(frame, expected),
            }
        }
    }

    fn request_stream(&mut self, request: RequestId, destination_index: u8, address: SocketAddr) {
        let target = Target { transport: Transport::Tcp, destination_index, address };
        self.send_frame(MatchFrame::Connect(request, target));
    }

    /// Returns the backend's end of a new connection.
    async fn open_stream(&mut self, request: RequestId) -> TcpStream {
        self.request_stream(request, 0, self.address);
        self.expect_frame(GatewayFrame::Connected(request)).await;
        self.listener.accept().await.unwrap().0
    }
}

/// Returns the bytes of `stream`, and the error that ends them if there is one.
async fn read_to_end(stream: &mut TcpStream) -> (Vec<u8>, Option<ErrorKind>) {
    let mut bytes = Vec::new();
    let result = timeout(TIMEOUT, stream.read_to_end(&mut bytes)).await.unwrap();
    (bytes, result.err().map(|error| error.kind()))
}

#[tokio::test]
async fn each_direction_of_a_stream_ends_by_itself() {
    let mut fixture = Fixture::new().await;
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.send_frame(MatchFrame::Data(FIRST, b"request"));
    fixture.send_frame(MatchFrame::End(FIRST));
    assert_eq!(read_to_end(&mut backend).await, (b"request".to_vec(), None));
    let credit = encode_value(&GatewayFrame::Credit(FIRST, 7));
    assert_eq!(fixture.receive_frame().await, credit);
    backend.write_all(b"response").await.unwrap();
    drop(backend);
    fixture.expect_frame(GatewayFrame::Data(FIRST, b"response")).await;
    fixture.expect_frame(GatewayFrame::End(FIRST)).await;
}

#[tokio::test]
async fn only_a_closed_connection_ends_without_a_reset_when_the_session_does() {
    let mut fixture = Fixture::new().await;
    let mut backends = Vec::new();
    for request in [FIRST, SECOND, RequestId(3)] {
        backends.push(fixture.open_stream(request).await);
        fixture.send_frame(MatchFrame::Data(request, b"result"));
    }
    fixture.send_frame(MatchFrame::Close(FIRST));
    fixture.send_frame(MatchFrame::Abort(SECOND));
    drop(fixture);
    let reset = Some(ErrorKind::ConnectionReset);
    for (backend, expected_error) in backends.iter_mut().zip([None, reset, reset]) {
        assert_eq!(read_to_end(backend).await, (b"result".to_vec(), expected_error));
    }
}

#[tokio::test]
async fn reports_the_errno_of_a_refusal_and_of_a_reset() {
    let mut fixture = Fixture::new().await;
    let mut backend = fixture.open_stream(FIRST).await;
    backend.write_all(b"denied").await.unwrap();
    socket2::SockRef::from(&backend).set_linger(Some(Duration::ZERO)).unwrap();
    drop(backend);
    fixture.send_frame(MatchFrame::Data(FIRST, b"request"));
    fixture.expect_frame(GatewayFrame::Data(FIRST, b"denied")).await;
    fixture.expect_frame(GatewayFrame::Failed(FIRST, FailureCause::Errno(libc::ECONNRESET))).await;

    socket2::SockRef::from(&fixture.listener).shutdown(std::net::Shutdown::Read).unwrap();
    fixture.request_stream(SECOND, 0, fixture.address);
    let refusal = FailureCause::Errno(libc::ECONNREFUSED);
    fixture.expect_frame(GatewayFrame::Failed(SECOND, refusal)).await;
}

#[tokio::test]
async fn reports_a_reset_that_follows_the_end_of_the_stream() {
    let mut fixture = Fixture::new().await;
    drop(fixture.open_stream(FIRST).await);
    fixture.expect_frame(GatewayFrame::End(FIRST)).await;
    fixture.send_frame(MatchFrame::Data(FIRST, b"result"));
    fixture.expect_frame(GatewayFrame::Failed(FIRST, FailureCause::Errno(libc::EPIPE))).await;
}

#[tokio::test]
async fn connects_only_to_the_destinations() {
    let mut fixture = Fixture::new().await;
    let other_port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let other_host = TcpListener::bind(("127.0.0.2", fixture.address.port())).await.unwrap();
    let [other_port_address, other_host_address] =
        [&other_port, &other_host].map(|listener| listener.local_addr().unwrap());
    let cases = [
        (0, other_port_address),
        (1, other_port_address),
        (0, other_host_address),
        (1, other_host_address),
        (2, fixture.address),
    ];
    for (request, (destination_index, address)) in (1..).map(RequestId).zip(cases) {
        fixture.request_stream(request, destination_index, address);
        fixture.expect_frame(GatewayFrame::Failed(request, FailureCause::NotAllowed)).await;
    }
    for destination_index in [0, 2] {
        fixture.send_frame(MatchFrame::Resolve(RequestId(5), destination_index));
        fixture.expect_frame(GatewayFrame::Failed(RequestId(5), FailureCause::NotAllowed)).await;
    }

    fixture.request_stream(RequestId(6), 1, fixture.address);
    fixture.expect_frame(GatewayFrame::Connected(RequestId(6))).await;
    fixture.listener.accept().await.unwrap();
    for listener in [other_port, other_host] {
        assert_eq!(
            listener.into_std().unwrap().accept().unwrap_err().kind(),
            ErrorKind::WouldBlock
        );
    }
}

#[tokio::test]
async fn reads_only_as_far_as_the_match_has_credited() {
    let mut fixture = Fixture::new().await;
    let mut fast_backend = fixture.open_stream(FIRST).await;
    let mut other_backend = fixture.open_stream(SECOND).await;
    tokio::spawn(async move { fast_backend.write_all(&vec![0; 64 << 20]).await });
    for expected_byte_count in [CONNECTION_WINDOW_BYTES, CREDIT_BYTES] {
        let mut byte_count = 0;
        while byte_count < expected_byte_count {
            match decode_value(&fixture.receive_frame().await).unwrap() {
                GatewayFrame::Data(FIRST, payload) => byte_count += payload.len(),
                frame => panic!("unexpected frame {frame:?}"),
            }
        }
        assert_eq!(byte_count, expected_byte_count);
        other_backend.write_all(b"!").await.unwrap();
        fixture.expect_frame(GatewayFrame::Data(SECOND, b"!")).await;
        fixture.send_frame(MatchFrame::Credit(FIRST, CREDIT_BYTES as u32));
    }
}

#[tokio::test]
async fn rejects_frames_that_break_the_protocol() {
    let mut fixture = Fixture::new().await;
    let _backend = fixture.open_stream(FIRST).await;
    for _ in 0..CONNECTION_WINDOW_BYTES / CREDIT_BYTES {
        fixture.send_frame(MatchFrame::Data(FIRST, &[0; CREDIT_BYTES]));
    }
    let target =
        Target { transport: Transport::Tcp, destination_index: 0, address: fixture.address };
    let frames = [
        MatchFrame::Data(FIRST, b"!"),
        MatchFrame::Credit(FIRST, 1),
        MatchFrame::Connect(FIRST, target),
    ];
    for bytes in frames.iter().map(encode_value).chain([vec![], vec![0xff]]) {
        assert!(fixture.relay.handle_frame(&bytes).is_err(), "{bytes:?}");
    }
}

#[tokio::test]
async fn fails_connections_beyond_the_capacity_of_the_gateway() {
    let limits = GatewayLimits {
        connection_capacity: NonZeroU32::MIN,
        buffer_capacity: "1 KiB".parse().unwrap(),
        ..GatewayLimits::default()
    };
    let mut fixture = Fixture::with_limits(&limits).await;
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.request_stream(SECOND, 0, fixture.address);
    fixture.expect_frame(GatewayFrame::Failed(SECOND, FailureCause::ConnectionLimit)).await;
    for payload in [&b"prefix"[..], &[0; 1024], b"after the gap"] {
        fixture.send_frame(MatchFrame::Data(FIRST, payload));
    }
    fixture.expect_frame(GatewayFrame::Failed(FIRST, FailureCause::BufferLimit)).await;
    let expected = (b"prefix".to_vec(), Some(ErrorKind::ConnectionReset));
    assert_eq!(read_to_end(&mut backend).await, expected);
    fixture.relay.shared.resources.wait_for_tasks().await;
    fixture.open_stream(RequestId(3)).await;
}

impl Fixture {
    /// Writes to a backend that reads nothing, until the socket accepts no more. Returns the byte count.
    async fn fill_socket(&mut self, request: RequestId) -> usize {
        let window = self.relay.connections[&request].write_window.clone();
        let mut byte_count = 0;
        while window.available_permits() >= CREDIT_BYTES {
            self.send_frame(MatchFrame::Data(request, &[0; CREDIT_BYTES]));
            byte_count += CREDIT_BYTES;
            tokio::task::yield_now().await;
        }
        byte_count
    }
}

/// Lets the timers of `duration` fire at once.
async fn skip_time(duration: Duration) {
    tokio::time::pause();
    tokio::time::sleep(duration).await;
    tokio::time::resume();
}

/// No credit is taken, as in a freeze.
#[tokio::test]
async fn a_stalled_backend_gets_all_bytes_of_a_closed_or_aborted_connection() {
    let cases = [
        (MatchFrame::Close(FIRST), None),
        (MatchFrame::Abort(FIRST), Some(ErrorKind::ConnectionReset)),
    ];
    for (frame, expected_error) in cases {
        let mut fixture = Fixture::new().await;
        let mut backend = fixture.open_stream(FIRST).await;
        let expected_count = fixture.fill_socket(FIRST).await;
        assert!(
            expected_count > CONNECTION_WINDOW_BYTES + (MAX_QUEUED_FRAME_COUNT + 1) * CREDIT_BYTES
        );
        fixture.send_frame(frame);
        skip_time(2 * connection::LINGER_TIMEOUT).await;
        let (bytes, error) = read_to_end(&mut backend).await;
        assert_eq!((bytes.len(), error), (expected_count, expected_error));
    }
}

#[tokio::test]
async fn the_reset_of_an_aborted_connection_waits_for_its_send_queue() {
    let mut fixture = Fixture::new().await;
    socket2::SockRef::from(&fixture.listener).set_recv_buffer_size(4096).unwrap();
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.send_frame(MatchFrame::Data(FIRST, &[0; CREDIT_BYTES]));
    let credit = encode_value(&GatewayFrame::Credit(FIRST, CREDIT_BYTES as u32));
    fixture.expect_partial_acknowledgement().await;
    assert_eq!(fixture.receive_frame().await, credit);
    fixture.send_frame(MatchFrame::Abort(FIRST));
    skip_time(Duration::from_secs(60)).await;
    let (bytes, error) = read_to_end(&mut backend).await;
    assert_eq!((bytes.len(), error), (CREDIT_BYTES, Some(ErrorKind::ConnectionReset)));
}

#[tokio::test]
async fn a_stalled_backend_is_reset_some_time_after_the_session() {
    let mut fixture = Fixture::new().await;
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.fill_socket(FIRST).await;
    fixture.send_frame(MatchFrame::Close(FIRST));
    drop(fixture);
    skip_time(2 * connection::LINGER_TIMEOUT).await;
    assert_eq!(read_to_end(&mut backend).await.1, Some(ErrorKind::ConnectionReset));
}

#[tokio::test]
async fn a_backend_may_reply_to_the_last_bytes_after_the_session() {
    let mut fixture = Fixture::new().await;
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.send_frame(MatchFrame::Data(FIRST, b"result"));
    fixture.send_frame(MatchFrame::Close(FIRST));
    drop(fixture);
    backend.readable().await.unwrap();
    for _ in b"result" {
        skip_time(Duration::from_secs(2)).await;
        backend.read_u8().await.unwrap();
        backend.write_all(b"!").await.unwrap();
    }
}

#[tokio::test]
async fn forwards_the_receive_queue_beyond_the_window_after_a_failed_write() {
    let mut fixture = Fixture::new().await;
    let mut backend = fixture.open_stream(FIRST).await;
    let expected_count = CONNECTION_WINDOW_BYTES + 1000;
    let mut byte_count = 0;
    let receive_window = async {
        while byte_count < CONNECTION_WINDOW_BYTES {
            match decode_value(&fixture.receive_frame().await).unwrap() {
                GatewayFrame::Data(FIRST, payload) => byte_count += payload.len(),
                frame => panic!("unexpected frame {frame:?}"),
            }
        }
    };
    let response = vec![0; expected_count];
    tokio::join!(backend.write_all(&response), receive_window).0.unwrap();
    while understudy_network::send_queue::count_unacknowledged_bytes(&backend).unwrap() > 0 {
        tokio::task::yield_now().await;
    }
    socket2::SockRef::from(&backend).set_linger(Some(Duration::ZERO)).unwrap();
    drop(backend);
    fixture.send_frame(MatchFrame::Data(FIRST, b"heartbeat"));
    fixture.expect_frame(GatewayFrame::Data(FIRST, &[0; 1000])).await;
    fixture.send_frame(MatchFrame::Credit(FIRST, expected_count as u32));
    fixture.expect_frame(GatewayFrame::Failed(FIRST, FailureCause::Errno(libc::ECONNRESET))).await;
}

#[tokio::test]
async fn holds_writes_after_the_deadline_and_discards_them_if_it_is_not_renewed() {
    let mut fixture = Fixture::new().await;
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.relay.set_write_deadline(Some(Instant::now()));
    fixture.send_frame(MatchFrame::Data(FIRST, b"held"));
    skip_time(Duration::from_secs(1)).await;
    assert_eq!(backend.try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    fixture.relay.set_write_deadline(None);
    backend.read_exact(&mut [0; 4]).await.unwrap();

    fixture.relay.set_write_deadline(Some(Instant::now()));
    fixture.send_frame(MatchFrame::Data(FIRST, b"stale"));
    fixture.send_frame(MatchFrame::Close(FIRST));
    drop(fixture);
    assert_eq!(read_to_end(&mut backend).await, (Vec::new(), Some(ErrorKind::ConnectionReset)));
}

#[tokio::test]
async fn small_writes_take_no_more_buffer_space_than_large_ones() {
    let buffer_capacity = "400 KiB".parse().unwrap();
    let mut fixture =
        Fixture::with_limits(&GatewayLimits { buffer_capacity, ..GatewayLimits::default() }).await;
    let mut backend = fixture.open_stream(FIRST).await;
    (0..CONNECTION_WINDOW_BYTES).for_each(|_| fixture.send_frame(MatchFrame::Data(FIRST, b"!")));
    fixture.send_frame(MatchFrame::Close(FIRST));
    let (bytes, error) = read_to_end(&mut backend).await;
    assert_eq!((bytes.len(), error), (CONNECTION_WINDOW_BYTES, None));
}

#[tokio::test]
async fn a_match_at_its_share_of_the_buffers_leaves_room_for_others() {
    let buffer_capacity = "128 KiB".parse().unwrap();
    let mut fixture =
        Fixture::with_limits(&GatewayLimits { buffer_capacity, ..GatewayLimits::default() }).await;
    let _stalled_backend = fixture.open_stream(FIRST).await;
    fixture.relay.set_write_deadline(Some(Instant::now()));
    (0..256).for_each(|_| fixture.send_frame(MatchFrame::Data(FIRST, &[0; 1024])));
    fixture.expect_frame(GatewayFrame::Failed(FIRST, FailureCause::BufferLimit)).await;

    let destinations = vec![fixture.address.to_string().parse().unwrap()];
    let other_relay = Relay::new(destinations, fixture.relay.shared.resources.clone());
    let _stalled_relay = std::mem::replace(&mut fixture.relay, other_relay);
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.send_frame(MatchFrame::Data(FIRST, &[0; CREDIT_BYTES]));
    backend.read_exact(&mut [0; CREDIT_BYTES]).await.unwrap();
}

#[tokio::test]
async fn a_closed_connection_that_has_delivered_its_data_holds_no_task() {
    let mut fixture = Fixture::new().await;
    let _backend = fixture.open_stream(FIRST).await;
    fixture.relay.task_permits.forget_permits(MAX_TASK_COUNT);
    fixture.send_frame(MatchFrame::Close(FIRST));
    tokio::time::pause();
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(fixture.relay.task_permits.available_permits(), 1);
}

#[tokio::test]
async fn exchanges_datagrams_until_the_port_is_closed() {
    let backend = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = backend.local_addr().unwrap();
    let mut fixture = Fixture::new().await;
    let resources = fixture.relay.shared.resources.clone();
    fixture.relay = Relay::new(vec![address.to_string().parse().unwrap()], resources);
    let target = Target { transport: Transport::Udp, destination_index: 0, address };
    fixture.send_frame(MatchFrame::Connect(FIRST, target));
    for payload in [&b"ping"[..], b""] {
        fixture.send_frame(MatchFrame::Data(FIRST, payload));
        let mut buffer = [0; 16];
        let (length, source) = backend.recv_from(&mut buffer).await.unwrap();
        backend.send_to(&buffer[..length], source).await.unwrap();
        fixture.expect_frame(GatewayFrame::Data(FIRST, payload)).await;
    }
    drop(backend);
    fixture.send_frame(MatchFrame::Data(FIRST, b"lost"));
    fixture
        .expect_frame(GatewayFrame::Failed(FIRST, FailureCause::Errno(libc::ECONNREFUSED)))
        .await;
}

#[tokio::test]
async fn reports_its_send_queue_until_the_backend_has_acknowledged_it() {
    let mut fixture = Fixture::new().await;
    socket2::SockRef::from(&fixture.listener).set_recv_buffer_size(4096).unwrap();
    let mut backend = fixture.open_stream(FIRST).await;
    fixture.send_frame(MatchFrame::Data(FIRST, &[0; CREDIT_BYTES]));
    fixture.expect_partial_acknowledgement().await;
    backend.read_exact(&mut [0; CREDIT_BYTES]).await.unwrap();
    let expected = encode_value(&GatewayFrame::Acknowledged(FIRST, None));
    while fixture.receive_frame().await != expected {}
}

#[tokio::test]
async fn flows_leave_ephemeral_ports_for_the_sessions_of_matches() {
    let mut fixture = Fixture::new().await;
    let resources = Resources::with_port_count(&GatewayLimits::default(), 2);
    fixture.relay = Relay::new(vec![fixture.address.to_string().parse().unwrap()], resources);
    let target =
        Target { transport: Transport::Udp, destination_index: 0, address: fixture.address };
    fixture.send_frame(MatchFrame::Connect(FIRST, target));
    fixture.send_frame(MatchFrame::Connect(SECOND, target));
    let refusal = GatewayFrame::Failed(SECOND, FailureCause::ConnectionLimit);
    assert_eq!(fixture.relay.take_frame(), Some(encode_value(&refusal)));
    fixture.open_stream(RequestId(3)).await;
}
