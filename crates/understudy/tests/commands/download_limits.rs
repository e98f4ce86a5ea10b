//! The limits on concurrent downloads.

use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_testing::expect_success;

use crate::api::load_admin_config;
use crate::support::TestCluster;

const MAX_MATCH_DOWNLOAD_COUNT: usize = 32;

#[tokio::test]
async fn stalled_downloads_block_no_forwarded_download() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    // The file exceeds the buffers of a connection, so an unread response keeps its permit.
    let script = "import pathlib, socket
pathlib.Path('large').write_bytes(b'x' * (16 << 20))
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 7000))
server.recv(1)";
    let arguments = "match start --name one --udp 7000 -- /usr/bin/python3 -c";
    expect_success(cluster.create_command(arguments).arg(script));
    cluster.run_command("match stop one");
    let config = load_admin_config(&cluster);
    let create_request = || ApiRequest::new("GET".parse().unwrap(), "/v1/matches/one/files");
    let requests = std::iter::repeat_with(create_request).take(MAX_MATCH_DOWNLOAD_COUNT);
    let mut stalled_downloads = Vec::new();
    for request in requests.chain([create_request().mark_forwarded()]) {
        let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
        let response = transport.send_request(config.endpoints[0], &request).await.unwrap();
        assert!(response.status().is_success(), "{response:?}");
        stalled_downloads.push((transport, response));
    }
}
