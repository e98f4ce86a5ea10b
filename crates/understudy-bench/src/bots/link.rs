//! The path of one player to its match: plain datagrams, or a session of the client library.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use mio::net::UdpSocket;
use understudy_client::{ConnectOptions, ConnectToken, Connection};
use understudy_protocol::time::HostTime;
use understudy_protocol::token::generate_random_bytes;

use super::impairment::Impairment;
use super::socket::open_socket;
use super::worker::Context;

/// Where a bot sends its inputs.
#[derive(Debug, Clone)]
pub enum Target {
    /// An unprotected server, or a listen address of the proxy.
    Address(SocketAddr),
    /// A protected match, through the client library.
    Token(Arc<ConnectToken>),
}

pub enum Protocol {
    Plain(SocketAddr),
    Session(Box<Connection>),
}

pub struct Link {
    pub socket: UdpSocket,
    pub protocol: Protocol,
    pub impairment: Option<Box<Impairment>>,
}

impl Link {
    pub fn open_link(
        target: &Target,
        is_impaired: bool,
        context: &mut Context,
    ) -> io::Result<Self> {
        let (peer_ip, protocol): (IpAddr, _) = match target {
            Target::Address(address) => (address.ip(), Protocol::Plain(*address)),
            Target::Token(token) => {
                let connection = Connection::new(
                    context.now,
                    token.clone(),
                    &ConnectOptions::default(),
                    generate_random_bytes(),
                );
                let connection = connection.map_err(io::Error::other)?;
                (token.agents[0].ip(), Protocol::Session(Box::new(connection)))
            }
        };
        Ok(Self {
            socket: open_socket(peer_ip, context.registry, context.token)?,
            protocol,
            impairment: is_impaired.then(|| Box::new(Impairment::new(context.now, context.random))),
        })
    }

    /// Sends or queues an input. Returns false if the client library refuses it.
    pub fn send_input(&mut self, payload: &[u8]) -> bool {
        match &mut self.protocol {
            Protocol::Plain(address) => {
                // A failed send is a lost packet, which the checker reports.
                _ = self.socket.send_to(payload, *address);
                true
            }
            Protocol::Session(connection) => connection.send_input(payload).is_ok(),
        }
    }

    /// Runs the timers of the session and sends what is due. A failed send is a lost packet.
    pub fn transmit_packets(&mut self, context: &mut Context) -> io::Result<()> {
        let Protocol::Session(connection) = &mut self.protocol else { return Ok(()) };
        while let Some((destination, length)) =
            connection.poll_transmit(context.now, context.send_buffer)
        {
            let packet = &context.send_buffer[..length];
            match &mut self.impairment {
                Some(impairment) => impairment.outbound.push_packet(
                    context.now,
                    destination,
                    packet,
                    context.random,
                ),
                None => _ = self.socket.send_to(packet, destination),
            }
        }
        if let Some(impairment) = &mut self.impairment {
            if impairment.poll_address_change(context.now, context.random) {
                self.socket =
                    open_socket(self.socket.local_addr()?.ip(), context.registry, context.token)?;
            }
            while let Some((destination, packet)) = impairment.outbound.pop_packet(context.now) {
                _ = self.socket.send_to(&packet, destination);
            }
        }
        Ok(())
    }

    pub fn get_next_deadline(&self) -> Option<HostTime> {
        let Protocol::Session(connection) = &self.protocol else { return None };
        let impairment_deadline =
            self.impairment.as_ref().map(|impairment| impairment.get_next_deadline());
        connection.get_next_deadline().into_iter().chain(impairment_deadline).min()
    }
}
