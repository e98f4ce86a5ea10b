//! Carries the player packets of browsers between WebSockets and the agents.
//!
//! The session and its key are in the browser, so a relay holds nothing that a successor needs. An agent answers only
//! authentic packets, and its first answer therefore proves that the browser has a token.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UdpSocket};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::{Request, Response};
use tokio_tungstenite::tungstenite::http::HeaderValue;
use tokio_tungstenite::tungstenite::http::header::SEC_WEBSOCKET_PROTOCOL;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use understudy_network::accept::{EvictableSlot, EvictingListener};
use understudy_operator::credentials::create_crypto_provider;
use understudy_protocol::player::tunnel::{
    MAX_TUNNEL_MESSAGE_BYTES, TUNNEL_SUBPROTOCOL, decode_tunnel_message, encode_tunnel_message,
};
use understudy_protocol::player::{MAX_PACKET_BYTES, classify_packet};

use super::agents::AgentSet;
use crate::Proxy;
use crate::metrics::Metrics;

/// The bounds on connections without an answer of an agent. The oldest is closed beyond the count.
const MAX_UNPROVEN_COUNT: usize = 4096;
const MAX_UNPROVEN_MESSAGE_COUNT: usize = 256;
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

/// Beyond this many proven connections, a further one is closed.
const MAX_CONNECTION_COUNT: i64 = 32_768;

/// A connection is closed after this long without a message from the browser, or in one write.
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);

/// The packets that share a write. While it blocks, the UDP socket drops what its buffer cannot hold.
const MAX_BATCH_PACKET_COUNT: usize = 16;
const READ_BUFFER_BYTES: usize = 4096;

/// Loads the PEM files of a certificate chain and of its key.
pub fn load_tls_config(certificate_path: &Path, key_path: &Path) -> Result<ServerConfig> {
    let chain = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot load the certificate {}", certificate_path.display()))?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .with_context(|| format!("cannot load the key {}", key_path.display()))?;
    ServerConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("{} is no certificate for {}", certificate_path.display(), key_path.display())
        })
}

/// Serves browsers on threads of its own. Dropping it closes their connections.
#[derive(Debug)]
pub struct WebSocketServer(Option<Runtime>);

impl WebSocketServer {
    /// Serves `listener` for the agents that the routes of `proxy` name. Its UDP sockets bind `wildcard_address`.
    pub fn start_server(
        listener: TcpListener,
        tls_config: Option<ServerConfig>,
        proxy: &Proxy,
        wildcard_address: SocketAddr,
        thread_count: NonZeroUsize,
    ) -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(thread_count.get()).thread_name("websocket").enable_all();
        let server = Self(Some(builder.build()?));
        let runtime = server.0.as_ref().expect("only the drop takes it");
        let _context = runtime.enter();
        listener.set_nonblocking(true)?;
        let mut listener = EvictingListener::new(listener.try_into()?, MAX_UNPROVEN_COUNT);
        let tunnel = Tunnel {
            acceptor: tls_config.map(|config| Arc::new(config).into()),
            agents: proxy.agents.clone(),
            metrics: proxy.metrics.clone(),
            wildcard_address,
        };
        runtime.spawn(async move {
            loop {
                let (stream, client, slot) = listener.accept_connection().await;
                let tunnel = tunnel.clone();
                tokio::spawn(async move {
                    if let Err(error) = tunnel.serve_connection(stream, slot).await {
                        tracing::debug!(%client, "a WebSocket has ended: {error:#}");
                    }
                });
            }
        });
        Ok(server)
    }
}

impl Drop for WebSocketServer {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> ByteStream for T {}

/// The two sockets of one browser.
struct Sockets {
    browser: WebSocketStream<Box<dyn ByteStream>>,
    agents: UdpSocket,
}

/// What all connections share.
#[derive(Clone)]
struct Tunnel {
    acceptor: Option<TlsAcceptor>,
    agents: AgentSet,
    metrics: Metrics,
    wildcard_address: SocketAddr,
}

impl Tunnel {
    async fn serve_connection(&self, stream: TcpStream, slot: EvictableSlot) -> Result<()> {
        let mut sockets = tokio::select! {
            result = timeout(PROOF_TIMEOUT, Box::pin(self.wait_for_proof(stream))) => {
                result.context("no agent has answered")??
            }
            () = slot.wait_for_eviction() => bail!("{MAX_UNPROVEN_COUNT} later connections wait for an agent"),
        };
        let result = match self.metrics.websockets.inc() < MAX_CONNECTION_COUNT {
            true => self.forward_packets(&mut sockets).await,
            false => Err(anyhow::anyhow!("the relay has {MAX_CONNECTION_COUNT} connections")),
        };
        self.metrics.websockets.dec();
        result
    }

    async fn wait_for_proof(&self, stream: TcpStream) -> Result<Sockets> {
        stream.set_nodelay(true)?;
        let stream: Box<dyn ByteStream> = match &self.acceptor {
            Some(acceptor) => Box::new(acceptor.accept(stream).await?),
            None => Box::new(stream),
        };
        // A browser that has not offered this subprotocol closes the connection.
        let select_subprotocol = |_: &Request, mut response: Response| {
            response
                .headers_mut()
                .insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(TUNNEL_SUBPROTOCOL));
            Ok(response)
        };
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .max_frame_size(Some(MAX_TUNNEL_MESSAGE_BYTES))
            .max_message_size(Some(MAX_TUNNEL_MESSAGE_BYTES))
            .max_write_buffer_size(2 * MAX_BATCH_PACKET_COUNT * MAX_TUNNEL_MESSAGE_BYTES)
            .write_buffer_size(MAX_BATCH_PACKET_COUNT * MAX_TUNNEL_MESSAGE_BYTES);
        let browser = tokio_tungstenite::accept_hdr_async_with_config(
            stream,
            select_subprotocol,
            Some(config),
        )
        .await?;
        let mut sockets =
            Sockets { browser, agents: UdpSocket::bind(self.wildcard_address).await? };
        for _ in 0..MAX_UNPROVEN_MESSAGE_COUNT {
            tokio::select! {
                message = sockets.browser.next() => self.handle_message(&mut sockets, message.transpose()?).await?,
                _ = sockets.agents.readable() => if self.forward_answers(&mut sockets).await? {
                    return Ok(sockets);
                }
            }
        }
        bail!("no agent has answered {MAX_UNPROVEN_MESSAGE_COUNT} messages")
    }

    async fn forward_packets(&self, sockets: &mut Sockets) -> Result<()> {
        let mut idle_timer = std::pin::pin!(sleep(IDLE_TIMEOUT));
        loop {
            tokio::select! {
                message = sockets.browser.next() => {
                    idle_timer.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
                    timeout(IDLE_TIMEOUT, self.handle_message(sockets, message.transpose()?)).await??;
                }
                _ = sockets.agents.readable() => {
                    timeout(IDLE_TIMEOUT, self.forward_answers(sockets)).await??;
                }
                () = &mut idle_timer => bail!("the browser has sent nothing for {IDLE_TIMEOUT:?}"),
            }
        }
    }

    async fn handle_message(&self, sockets: &mut Sockets, message: Option<Message>) -> Result<()> {
        let message = message.context("the browser has closed it")?;
        ensure!(!message.is_text(), "the browser has sent text");
        let Message::Binary(bytes) = &message else { return Ok(()) };
        if bytes.is_empty() {
            // It is a keepalive, since a script cannot send a ping.
            return Ok(sockets.browser.send(message).await?);
        }
        match decode_tunnel_message(bytes) {
            Some((agent, packet))
                if self.agents.contains_address(agent) && classify_packet(packet).is_some() =>
            {
                // A missing route is packet loss, from which the protocol recovers.
                _ = sockets.agents.send_to(packet, agent).await;
            }
            _ => _ = self.metrics.refused_websocket_messages.inc(),
        }
        Ok(())
    }

    /// Returns whether an agent has sent a packet.
    async fn forward_answers(&self, sockets: &mut Sockets) -> Result<bool> {
        let receive_message = |socket: &UdpSocket| {
            let mut buffer = [0; MAX_PACKET_BYTES];
            let (length, source) = socket.try_recv_from(&mut buffer).ok()?;
            Some(
                self.agents
                    .contains_address(source)
                    .then(|| encode_tunnel_message(source, &buffer[..length])),
            )
        };
        let mut has_answer = false;
        for _ in 0..MAX_BATCH_PACKET_COUNT {
            let Some(message) = receive_message(&sockets.agents) else { break };
            if let Some(message) = message {
                sockets.browser.feed(Message::binary(message)).await?;
                has_answer = true;
            }
        }
        sockets.browser.flush().await?;
        // Neither `readable` nor `try_recv_from` yields to other connections.
        tokio::task::coop::consume_budget().await;
        Ok(has_answer)
    }
}

#[cfg(test)]
mod tests {
    use tokio_tungstenite::tungstenite::ClientRequestBuilder;

    use super::*;

    /// A client packet of match 0.
    const PACKET: [u8; 9] = [0x10, 0, 0, 0, 0, 0, 0, 0, 0];

    /// Returns the browser's end of a connection to a tunnel whose only agent is at `agent`.
    async fn connect_browser(agent: SocketAddr) -> WebSocketStream<TcpStream> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let wildcard_address = (agent.ip(), 0).into();
        let tunnel = Tunnel {
            acceptor: None,
            agents: AgentSet::default(),
            metrics: Metrics::default(),
            wildcard_address,
        };
        tunnel.agents.update_addresses(std::time::Instant::now(), &[agent]);
        tokio::spawn(async move {
            let mut listener = EvictingListener::new(listener, 1);
            let (stream, _, slot) = listener.accept_connection().await;
            tunnel.serve_connection(stream, slot).await
        });
        let request = ClientRequestBuilder::new("ws://relay/".parse().unwrap())
            .with_sub_protocol(TUNNEL_SUBPROTOCOL);
        tokio_tungstenite::client_async(request, stream).await.unwrap().0
    }

    /// Returns a socket and its address.
    fn bind_socket() -> (std::net::UdpSocket, SocketAddr) {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    /// Stops the clock of the runtime until the result is dropped, so that a slow machine causes no timeout.
    fn stop_clock() -> std::sync::mpsc::Sender<()> {
        let (sender, receiver) = std::sync::mpsc::channel();
        tokio::task::spawn_blocking(move || receiver.recv());
        sender
    }

    #[tokio::test(start_paused = true)]
    async fn forwards_only_player_packets_and_only_between_the_browser_and_agents() {
        let _clock_guard = stop_clock();
        let [(agent, agent_address), (stranger, stranger_address)] = [bind_socket(), bind_socket()];
        let mut browser = connect_browser(agent_address).await;
        for message in [
            encode_tunnel_message(stranger_address, &PACKET),
            encode_tunnel_message(agent_address, b"no packet"),
            vec![9],
            encode_tunnel_message(agent_address, &PACKET),
            Vec::new(),
        ] {
            browser.send(Message::binary(message)).await.unwrap();
        }
        assert!(browser.next().await.unwrap().unwrap().is_empty());
        let mut buffer = [0; 16];
        let (length, relay_address) = agent.recv_from(&mut buffer).unwrap();
        assert_eq!(buffer[..length], PACKET);
        stranger.set_nonblocking(true).unwrap();
        assert!(stranger.recv(&mut buffer).is_err());

        stranger.send_to(b"forged", relay_address).unwrap();
        agent.send_to(b"answer", relay_address).unwrap();
        let message = browser.next().await.unwrap().unwrap().into_data();
        assert_eq!(decode_tunnel_message(&message), Some((agent_address, &b"answer"[..])));
    }

    #[tokio::test(start_paused = true)]
    async fn closes_a_connection_that_no_agent_answers() {
        let (_agent, agent_address) = bind_socket();
        let clock_guard = stop_clock();
        let mut browser = connect_browser(agent_address).await;
        for _ in 0..MAX_UNPROVEN_MESSAGE_COUNT {
            browser
                .send(Message::binary(encode_tunnel_message(agent_address, &PACKET)))
                .await
                .unwrap();
        }
        assert!(browser.next().await.unwrap().is_err());

        let (mut browser, start) = (connect_browser(agent_address).await, Instant::now());
        drop(clock_guard);
        assert!(browser.next().await.unwrap().is_err());
        assert!((PROOF_TIMEOUT..IDLE_TIMEOUT).contains(&start.elapsed()));
    }
}
