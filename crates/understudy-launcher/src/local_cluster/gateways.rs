//! The gateways of a local cluster. They run in the network namespace of the caller, so they reach the
//! backends that the caller does.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::num::NonZeroUsize;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use understudy_operator::gateway::{GatewayConfig, GatewayLimits};
use understudy_protocol::arbiter_config::ArbiterConfig;

/// The directory of all gateways, in the state directory.
pub(super) const GATEWAYS_DIRECTORY: &str = "gateways";
/// The start of the name of every gateway. A number from 1 follows.
pub(super) const GATEWAY_NAME_PREFIX: &str = "gateway-";

/// The threads of a gateway that shares its machine with all hosts.
const THREAD_COUNT: usize = 2;

/// A gateway of a local cluster. Its addresses stay the same across restarts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalGateway {
    /// The name of the gateway, by which it can be signalled like a host.
    pub name: String,
    /// The TCP address for agents.
    pub address: SocketAddr,
    /// The TCP address of the metrics.
    pub metrics_address: SocketAddr,
}

impl LocalGateway {
    pub(super) fn create_config(&self, arbiter: ArbiterConfig) -> GatewayConfig {
        GatewayConfig {
            name: self.name.clone(),
            advertised_ip: None,
            address: self.address,
            metrics_address: self.metrics_address,
            credentials_directory: "credentials".into(),
            arbiter,
            limits: GatewayLimits {
                thread_count: NonZeroUsize::new(THREAD_COUNT),
                ..GatewayLimits::default()
            },
        }
    }

    /// Returns once the gateway answers, which it does when it has registered.
    pub(super) async fn wait_until_ready(&self) -> io::Result<()> {
        let mut stream = TcpStream::connect(self.metrics_address).await?;
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").await?;
        stream.read_u8().await.map(drop)
    }
}

/// Returns the address at which a host with `host_ip`, in a namespace of its own, reaches the caller.
pub(super) fn find_caller_ip(host_ip: IpAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    // This sends nothing, and selects the source address of the route.
    socket.connect((host_ip, 1))?;
    Ok(socket.local_addr()?.ip())
}
