//! An agent against authentic peer traffic that is misrouted or malformed.

use std::net::UdpSocket;
use std::time::Duration;

use understudy_bench::testbed::Testbed;
use understudy_network::datagram::{DatagramOpener, DatagramSealer};
use understudy_network::link::{LinkPool, Priority, TlsIdentity};
use understudy_operator::credentials::HostCredentials;
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::ids::{AgentId, ContentHash, Epoch, MatchId, ReplicaId};
use understudy_protocol::peer::HostTag;
use understudy_protocol::records::{HostIdentity, MatchDescriptor};
use understudy_protocol::replication::{Body, Message};
use understudy_protocol::time::WallTime;
use understudy_protocol::token::ClusterKey;
use understudy_supervisor::runner::LocalHost;
use understudy_testing::assert_success;

use crate::harness::TestContext;

const TIMEOUT: Duration = Duration::from_secs(60);

fn load_credentials(testbed: &Testbed) -> HostCredentials {
    HostCredentials::load_files(&testbed.get_directory().join("hosts/host-2/credentials")).unwrap()
}

#[tokio::test]
async fn only_the_addressed_host_reports_a_replica_as_gone() {
    let context = TestContext::acquire_context("misrouted-datagram");
    let testbed = context.start_testbed(2).await;
    let key = ClusterKey::from_bytes(load_credentials(&testbed).cluster_key);
    let mut sealer = DatagramSealer::new(&key, AgentId(1), 0);
    let hosts = testbed.list_hosts();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    // One shard handles both in order, so an answer to the misrouted one would come first.
    for index in [1, 0] {
        let receiver = ReplicaId(index as u64);
        let message = Message { sender: ReplicaId(9), receiver, epoch: Epoch(1), body: Body::Seal };
        let payload = encode_value(&(HostTag::from_name(&hosts[index].name), message));
        let mut datagram = Vec::new();
        sealer.seal_datagram(Some(MatchId(1)), &payload, &mut datagram);
        socket.send_to(&datagram, hosts[0].peer_address).unwrap();
    }
    let mut buffer = [0; 1400];
    let length = socket.recv(&mut buffer).unwrap();
    let (.., payload) = DatagramOpener::new(&key).open_datagram(&mut buffer[..length]).unwrap();
    let (_, answer): (HostTag, Message<'_>) = decode_value(payload).unwrap();
    assert_eq!((answer.sender, answer.body), (ReplicaId(0), Body::ReplicaNotFound));
}

fn draw_integer(random: &mut fastrand::Rng) -> u64 {
    if random.bool() { random.u64(..3) } else { u64::MAX >> random.u32(..64) }
}

/// Returns the index of a variant, then up to three fields: integers or a content reference.
fn draw_frame(random: &mut fastrand::Rng) -> Vec<u8> {
    let mut frame = vec![random.u8(..8)];
    for _ in 0..random.usize(..4) {
        let integer = draw_integer(random);
        frame.extend(if random.u8(..4) == 0 {
            encode_value(&([1u8; 32], integer, "/missing"))
        } else {
            encode_value(&integer)
        });
    }
    frame
}

#[tokio::test]
async fn arbitrary_transfer_messages_leave_the_agent_working() {
    let context = TestContext::acquire_context("arbitrary-transfers");
    let testbed = context.start_testbed(2).await;
    let credentials = load_credentials(&testbed);
    let tls = TlsIdentity::from_pem(
        credentials.ca_certificate,
        credentials.certificate,
        credentials.private_key,
    );
    let links = LinkPool::new(&tls.unwrap(), AgentId(1));
    let info = testbed.get_client().list_hosts().await.unwrap().remove(0);
    let target = HostIdentity {
        agent: AgentId(u64::from_str_radix(&info.agent_id, 16).unwrap()),
        name: info.name,
        rack: info.rack,
        zone: None,
        peer_address: info.peer_address,
        player_address: info.peer_address,
    };
    let runtime_hash =
        LocalHost::new().unwrap().launcher.get_runtimes().get_embedded_runtime().get_hash();
    let mut random = fastrand::Rng::with_seed(1);
    let mut success_count = 0;
    for _ in 0..600 {
        let mut link = links.open_link(&target, Priority::Seeding).await.unwrap();
        let descriptor = MatchDescriptor {
            id: MatchId(random.u64(..8)),
            name: "fuzz".to_owned(),
            ports: Vec::new(),
            labels: Default::default(),
            request_hash: String::new(),
            memory_request_bytes: if random.u8(..8) == 0 { u64::MAX } else { 0 },
            is_recorded: false,
            is_pinned: false,
            created_at: WallTime(0),
            arbiter_shard: 0,
            copy_count: None,
            start_revision: Default::default(),
            destinations: Vec::new(),
        };
        // Most exchanges start with a well-formed request for a transfer of any kind.
        let (epoch, kind) = (draw_integer(&mut random), random.u8(..5));
        let (id, sequence) = (random.u64(..), draw_integer(&mut random));
        let is_incremental = id.is_multiple_of(2);
        let (replaced, keeps_process) = (None::<ReplicaId>, id.is_multiple_of(3));
        let transfer = (
            descriptor.id,
            epoch,
            id,
            sequence,
            kind,
            replaced,
            keeps_process,
            is_incremental,
            false,
        );
        let process_load = (draw_integer(&mut random), None::<u32>, 0u64);
        let request = (0u8, transfer, descriptor, draw_integer(&mut random), process_load);
        // The agent asks itself for an unknown runtime, and is refused.
        let hash = if epoch == 2 { ContentHash([0; 32]) } else { runtime_hash };
        let request = encode_value(&(request, hash, &target));
        let request = (random.u8(..8) != 0).then_some(request);
        for frame in request.into_iter().chain([(); 6].map(|()| draw_frame(&mut random))) {
            // The agent closes the link after a refusal.
            _ = link.send_frame(&frame).await;
        }
        // It may also wait for the rest of an item.
        let reply = tokio::time::timeout(Duration::from_millis(200), link.receive_frame()).await;
        success_count += usize::from(matches!(reply, Ok(Ok(frame)) if frame == [0, 0]));
    }
    assert!(success_count > 0, "no exchange got beyond its request");

    testbed.check_agents().unwrap();
    let mut command = context.create_command("match start --name arena --udp 4000 --");
    command.arg(&context.environment.executables.arena).args(["--port", "4000"]);
    assert_success(
        command.env("UNDERSTUDY_CONFIG", testbed.get_admin_config_path()).output().unwrap(),
    );
}
