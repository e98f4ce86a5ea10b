//! Links on loopback.

use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::timeout;
use understudy_network::link::{
    HOST_DNS_NAME, IDLE_TIMEOUT, Link, LinkError, LinkListener, LinkPool, MAX_FRAME_BYTES,
    Priority, TlsIdentity,
};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;
use understudy_testing::CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const CLIENT_AGENT: AgentId = AgentId(1);
const SERVER_AGENT: AgentId = AgentId(2);

/// Returns the PEM of a new authority, and of a certificate for `dns_name` and its key.
fn create_credentials(dns_name: &str) -> (String, String, String) {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let parameters = CertificateParams::new([dns_name.to_owned()]).unwrap();
    (authority.pem(), parameters.signed_by(&key, &authority).unwrap().pem(), key.serialize_pem())
}

fn create_identity() -> TlsIdentity {
    let (authority, certificate, key) = create_credentials(HOST_DNS_NAME);
    TlsIdentity::from_pem(authority, certificate, key).unwrap()
}

fn bind_host() -> (std::net::TcpListener, HostIdentity) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let host = HostIdentity {
        agent: SERVER_AGENT,
        name: "server".into(),
        rack: "rack".into(),
        zone: None,
        peer_address: address,
        player_address: address,
    };
    (listener, host)
}

struct Fixture {
    pool: LinkPool,
    host: HostIdentity,
    accepted_links: UnboundedReceiver<Link>,
}

impl Fixture {
    fn start_listener(client_tls: &TlsIdentity, server_tls: &TlsIdentity) -> Self {
        let (listener, host) = bind_host();
        let mut listener = LinkListener::new(listener, server_tls, SERVER_AGENT).unwrap();
        let (sender, accepted_links) = unbounded_channel();
        tokio::spawn(async move { while sender.send(listener.accept_link().await).is_ok() {} });
        Self { pool: LinkPool::new(client_tls, CLIENT_AGENT), host, accepted_links }
    }

    fn start_trusted() -> Self {
        let tls = create_identity();
        Self::start_listener(&tls, &tls)
    }

    /// Opens a new connection, and returns its client and server ends.
    async fn connect_pair(&mut self, priority: Priority) -> (Link, Link) {
        let client = self.pool.open_link(&self.host, priority).await.unwrap();
        let server = timeout(Duration::from_secs(10), self.accepted_links.recv()).await;
        (client, server.unwrap().unwrap())
    }
}

#[tokio::test]
async fn exchanges_frames_and_messages() {
    let (mut client, mut server) = Fixture::start_trusted().connect_pair(Priority::Staging).await;
    assert_eq!((server.get_peer_agent(), server.get_priority()), (CLIENT_AGENT, Priority::Staging));
    let mut random = fastrand::Rng::with_seed(1);
    for length in [0, 1, 16_384, 5 << 20] {
        let mut frame = vec![0; length];
        random.fill(&mut frame);
        let (sent, received) = tokio::join!(client.send_frame(&frame), server.receive_frame());
        sent.unwrap();
        assert!(received.unwrap() == frame);
    }
    server.send_message(&(7u32, "text")).await.unwrap();
    assert_eq!(client.receive_message::<(u32, String)>().await.unwrap(), (7, "text".into()));
    server.send_frame(&[]).await.unwrap();
    assert!(matches!(client.receive_message::<u32>().await, Err(LinkError::Malformed(_))));
    let result = client.send_frame(&vec![0; MAX_FRAME_BYTES + 1]).await;
    assert!(matches!(result, Err(LinkError::FrameTooLarge(_))));
    drop(client);
    assert!(matches!(server.receive_frame().await, Err(LinkError::Closed)));
}

#[tokio::test]
async fn cancelled_receive_loses_nothing() {
    let (mut client, mut server) = Fixture::start_trusted().connect_pair(Priority::Seeding).await;
    let frame: Vec<u8> = (0..32u32 << 20).map(|index| (index % 251) as u8).collect();
    let receive_with_cancellation = async {
        loop {
            if let Ok(result) = timeout(Duration::ZERO, server.receive_frame()).await {
                return result.unwrap();
            }
        }
    };
    let (sent, received) = tokio::join!(client.send_frame(&frame), receive_with_cancellation);
    sent.unwrap();
    assert!(received == frame);
}

#[tokio::test]
async fn link_with_a_cancelled_send_is_never_reused() {
    let mut fixture = Fixture::start_trusted();
    let (mut client, _server) = fixture.connect_pair(Priority::Seeding).await;
    let frame = vec![0; MAX_FRAME_BYTES];
    assert!(timeout(Duration::from_millis(10), client.send_frame(&frame)).await.is_err());
    assert!(matches!(client.send_frame(b"next").await, Err(LinkError::IncompleteSend)));
    fixture.pool.release_link(client);
    assert_eq!(fixture.pool.get_idle_link_count(), 0);
}

#[tokio::test]
async fn reuses_an_idle_link_of_the_same_priority() {
    let mut fixture = Fixture::start_trusted();
    let (client, mut server) = fixture.connect_pair(Priority::Seeding).await;
    fixture.pool.release_link(client);
    fixture.connect_pair(Priority::Staging).await;
    let mut client = fixture.pool.open_link(&fixture.host, Priority::Seeding).await.unwrap();
    client.send_frame(b"reused").await.unwrap();
    assert_eq!(server.receive_frame().await.unwrap(), b"reused");
}

/// Returns the `SO_PRIORITY` of the socket of this process that is connected to `peer_address`.
fn read_socket_priority(peer_address: std::net::SocketAddr) -> Option<u32> {
    std::fs::read_dir("/proc/self/fd").unwrap().find_map(|entry| {
        let descriptor = entry.ok()?.file_name().to_str()?.parse().ok()?;
        // SAFETY: only options are read, which fails if another test has closed the descriptor.
        let descriptor = unsafe { std::os::fd::BorrowedFd::borrow_raw(descriptor) };
        let socket = socket2::SockRef::from(&descriptor);
        let is_link = socket.peer_addr().ok()?.as_socket()? == peer_address;
        socket.priority().ok().filter(|_| is_link)
    })
}

#[tokio::test]
async fn marks_the_packets_of_a_link_by_its_priority() {
    for (priority, expected) in [(Priority::Staging, 2), (Priority::Seeding, 0)] {
        let mut fixture = Fixture::start_trusted();
        let _pair = fixture.connect_pair(priority).await;
        assert_eq!(read_socket_priority(fixture.host.peer_address), Some(expected));
    }
}

#[tokio::test]
async fn monitor_reports_received_bytes_once() {
    let mut fixture = Fixture::start_trusted();
    let (mut client, mut server) = fixture.connect_pair(Priority::Seeding).await;
    let mut monitor = client.create_monitor().unwrap();
    server.send_frame(&[]).await.unwrap();
    assert_eq!(client.receive_frame().await.unwrap(), [0u8; 0]);
    assert!(monitor.take_progress().unwrap());
    assert!(!monitor.take_progress().unwrap());
}

#[tokio::test]
async fn bounds_purges_and_expires_idle_links() {
    let mut fixture = Fixture::start_trusted();
    let mut pairs = Vec::new();
    for _ in 0..12 {
        pairs.push(fixture.connect_pair(Priority::Seeding).await);
    }
    let (clients, mut servers): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
    clients.into_iter().for_each(|link| fixture.pool.release_link(link));
    assert_eq!(fixture.pool.get_idle_link_count(), 8);

    servers.remove(0);
    let wait_for_close = async {
        while fixture.pool.get_idle_link_count() != 7 {
            tokio::task::yield_now().await;
            fixture.pool.maintain_links([]);
        }
    };
    timeout(Duration::from_secs(10), wait_for_close).await.unwrap();
    fixture.pool.remove_links(SERVER_AGENT);
    assert!(matches!(servers[0].receive_frame().await, Err(LinkError::Closed)));

    let (client, _server) = fixture.connect_pair(Priority::Seeding).await;
    fixture.pool.release_link(client);
    tokio::time::pause();
    tokio::time::advance(IDLE_TIMEOUT / 2).await;
    fixture.pool.maintain_links([]);
    assert_eq!(fixture.pool.get_idle_link_count(), 0);
}

#[tokio::test]
async fn times_out_on_a_silent_peer() {
    let mut fixture = Fixture::start_trusted();
    let (mut client, _server) = fixture.connect_pair(Priority::Seeding).await;
    tokio::time::pause();
    assert!(matches!(client.receive_frame().await, Err(LinkError::TimedOut(IDLE_TIMEOUT))));
    let result = client.send_frame(&vec![0; MAX_FRAME_BYTES]).await;
    assert!(matches!(result, Err(LinkError::TimedOut(_))));
    let (_listener, silent_host) = bind_host();
    let result = fixture.pool.open_link(&silent_host, Priority::Seeding).await;
    assert!(matches!(result, Err(LinkError::TimedOut(_))));
}

#[tokio::test]
async fn silent_connection_does_not_block_accept_and_is_closed() {
    let mut fixture = Fixture::start_trusted();
    let mut silent_connection = TcpStream::connect(fixture.host.peer_address).await.unwrap();
    fixture.connect_pair(Priority::Seeding).await;
    assert!(silent_connection.try_read(&mut [0]).is_err());
    let result = timeout(Duration::from_secs(30), silent_connection.read(&mut [0])).await;
    assert_eq!(result.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn rejects_another_agent_at_the_address() {
    let fixture = Fixture::start_trusted();
    let previous_host = HostIdentity { agent: AgentId(3), ..fixture.host.clone() };
    let result = fixture.pool.open_link(&previous_host, Priority::Seeding).await;
    assert!(matches!(result, Err(LinkError::UnexpectedAgent { actual: SERVER_AGENT, .. })));
}

#[tokio::test]
async fn each_end_rejects_a_certificate_of_another_authority() {
    let (authority, certificate, key) = create_credentials(HOST_DNS_NAME);
    let (foreign_authority, foreign_certificate, foreign_key) = create_credentials(HOST_DNS_NAME);
    let member = TlsIdentity::from_pem(&authority, certificate, key).unwrap();
    let foreign =
        TlsIdentity::from_pem(foreign_authority + &authority, foreign_certificate, foreign_key)
            .unwrap();
    for mut fixture in
        [Fixture::start_listener(&foreign, &member), Fixture::start_listener(&member, &foreign)]
    {
        assert!(fixture.pool.open_link(&fixture.host, Priority::Seeding).await.is_err());
        assert!(fixture.accepted_links.try_recv().is_err());
    }
}

#[test]
fn names_the_cause_of_unusable_credentials() {
    let (authority, certificate, key) = create_credentials(HOST_DNS_NAME);
    let (other_authority, other_certificate, other_key) = create_credentials("other");
    for (authority, certificate, key, expected_text) in [
        ("", &*certificate, &*key, "certificate authority"),
        (&authority, "", &key, "host certificate"),
        (&authority, &certificate, "", "host key"),
        (&authority, &certificate, &other_key, "KeyMismatch"),
        (&other_authority, &certificate, &key, "invalid peer certificate"),
        (&other_authority, &other_certificate, &other_key, "not valid for name"),
    ] {
        let message = TlsIdentity::from_pem(authority, certificate, key).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[tokio::test]
async fn a_link_is_writable_only_while_few_bytes_are_unsent() {
    let (mut client, mut server) = Fixture::start_trusted().connect_pair(Priority::Seeding).await;
    let (frame, mut frame_count) = (vec![7; 128 << 10], 0_u32);
    while let Ok(result) = timeout(Duration::from_millis(200), client.wait_until_writable()).await {
        result.unwrap();
        client.send_message_with_frame(&frame_count, &frame).await.unwrap();
        frame_count += 1;
    }
    // The send buffer alone would take 2.5 MiB on loopback.
    assert!((1..12).contains(&frame_count), "frame_count={frame_count}");
    for expected_index in 0..frame_count {
        assert_eq!(server.receive_message::<u32>().await.unwrap(), expected_index);
        assert!(server.receive_frame().await.unwrap() == frame);
    }
    client.wait_until_writable().await.unwrap();
}

#[tokio::test]
async fn idle_links_hold_no_read_buffer() {
    let mut fixture = Fixture::start_trusted();
    let (mut client, mut server) = fixture.connect_pair(Priority::Seeding).await;
    let frame = vec![1; 1 << 20];
    tokio::try_join!(client.send_frame(&frame), server.receive_frame()).unwrap();
    tokio::try_join!(server.send_frame(&frame), client.receive_frame()).unwrap();
    fixture.pool.release_link(client);
    assert!(timeout(Duration::ZERO, server.receive_frame()).await.is_err());

    let idle_bytes = ALLOCATOR.get_live_bytes();
    fixture.pool.remove_links(SERVER_AGENT);
    drop(server);
    let link_bytes = idle_bytes - ALLOCATOR.get_live_bytes();
    assert!(link_bytes < 32 << 10, "the two ends of an idle link hold {link_bytes} bytes");
}

/// The task of each transfer embeds several copies of both, also while it waits for its turn.
#[tokio::test]
async fn link_and_its_opening_future_are_small() {
    let fixture = Fixture::start_trusted();
    let future_bytes = size_of_val(&fixture.pool.open_link(&fixture.host, Priority::Staging));
    let total_bytes = future_bytes + size_of::<Link>();
    assert!(total_bytes < 512, "a link and the future of open_link take {total_bytes} bytes");
}
