//! Peer messages over TCP, as the alternative to datagrams. Each shard owns its connections, so no
//! message crosses threads, and all messages of one iteration to one host share one write.

use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};

use foldhash::HashMap;
use rustix::event::epoll::{self, EventData, EventFlags};
use socket2::{Domain, Socket, Type};

/// The epoll key of the listener. The keys of connections follow it.
pub(super) const LISTENER_KEY: u64 = 1 << 48;

/// The bound on unwritten bytes of one connection. Further messages are dropped, as datagrams are.
const MAX_UNWRITTEN_BYTES: usize = 4 << 20;

const READ_BYTES: usize = 256 << 10;

struct Connection {
    stream: TcpStream,
    peer_ip: IpAddr,
    unwritten: Vec<u8>,
    /// The start of a frame: a 16-bit length, then a sealed datagram.
    unparsed: Vec<u8>,
}

pub(super) struct TcpTransport {
    epoll: OwnedFd,
    listener: TcpListener,
    port: u16,
    connections: HashMap<u64, Connection>,
    /// The connection that carries the messages to each host.
    keys: HashMap<IpAddr, u64>,
    latest_key: u64,
    read_buffer: Box<[u8]>,
}

impl TcpTransport {
    pub fn bind_port(epoll: &OwnedFd, address: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        epoll::add(epoll, &listener, EventData::new_u64(LISTENER_KEY), EventFlags::IN)?;
        Ok(Self {
            epoll: epoll.try_clone()?,
            listener,
            port: address.port(),
            connections: HashMap::default(),
            keys: HashMap::default(),
            latest_key: LISTENER_KEY,
            read_buffer: vec![0; READ_BYTES].into(),
        })
    }

    pub fn queue_datagram(&mut self, peer_ip: IpAddr, datagram: &[u8]) {
        // After a failure to connect the message is lost, and the next one tries again.
        let _ = self.connect_host(peer_ip);
        let connection = self.keys.get(&peer_ip).and_then(|key| self.connections.get_mut(key));
        if let Some(connection) = connection
            && connection.unwritten.len() < MAX_UNWRITTEN_BYTES
        {
            connection.unwritten.extend_from_slice(&(datagram.len() as u16).to_le_bytes());
            connection.unwritten.extend_from_slice(datagram);
        }
    }

    pub fn flush_connections(&mut self) {
        self.connections.retain(|_, connection| {
            if connection.unwritten.is_empty() {
                return true;
            }
            match connection.stream.write(&connection.unwritten) {
                Ok(byte_count) => {
                    connection.unwritten.drain(..byte_count);
                    true
                }
                Err(error) => error.kind() == ErrorKind::WouldBlock,
            }
        });
    }

    /// Handles the epoll event with `key`. Appends the complete frames that have arrived to `frames`,
    /// and returns their sender.
    pub fn receive_frames(&mut self, key: u64, frames: &mut Vec<u8>) -> io::Result<Option<IpAddr>> {
        if key == LISTENER_KEY {
            while let Ok((stream, address)) = self.listener.accept() {
                stream.set_nonblocking(true)?;
                self.add_connection(stream, address.ip())?;
            }
            return Ok(None);
        }
        let Entry::Occupied(mut entry) = self.connections.entry(key) else { return Ok(None) };
        let connection = entry.get_mut();
        let is_open = loop {
            match connection.stream.read(&mut self.read_buffer) {
                Ok(0) => break false,
                Ok(byte_count) => {
                    connection.unparsed.extend_from_slice(&self.read_buffer[..byte_count]);
                    if byte_count < READ_BYTES {
                        break true;
                    }
                }
                Err(error) => break error.kind() == ErrorKind::WouldBlock,
            }
        };
        let mut remainder = &mut connection.unparsed[..];
        while take_frame(&mut remainder).is_some() {}
        let incomplete_bytes = remainder.len();
        frames.extend(connection.unparsed.drain(..connection.unparsed.len() - incomplete_bytes));
        let peer_ip = connection.peer_ip;
        if !is_open {
            entry.remove();
        }
        Ok(Some(peer_ip))
    }

    fn has_connection(&self, peer_ip: IpAddr) -> bool {
        self.keys.get(&peer_ip).is_some_and(|key| self.connections.contains_key(key))
    }

    fn connect_host(&mut self, peer_ip: IpAddr) -> io::Result<()> {
        if self.has_connection(peer_ip) {
            return Ok(());
        }
        let address = SocketAddr::new(peer_ip, self.port);
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => self.add_connection(socket.into(), peer_ip),
        }
    }

    fn add_connection(&mut self, stream: TcpStream, peer_ip: IpAddr) -> io::Result<()> {
        stream.set_nodelay(true)?;
        self.latest_key += 1;
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::ET;
        epoll::add(&self.epoll, stream.as_fd(), EventData::new_u64(self.latest_key), flags)?;
        if !self.has_connection(peer_ip) {
            self.keys.insert(peer_ip, self.latest_key);
        }
        let connection =
            Connection { stream, peer_ip, unwritten: Vec::new(), unparsed: Vec::new() };
        self.connections.insert(self.latest_key, connection);
        Ok(())
    }
}

/// Removes the first frame from `bytes` if all of it is present, and returns its datagram.
pub(super) fn take_frame<'a>(bytes: &mut &'a mut [u8]) -> Option<&'a mut [u8]> {
    let frame_bytes = 2 + usize::from(u16::from_le_bytes(*bytes.first_chunk()?));
    if bytes.len() < frame_bytes {
        return None;
    }
    bytes.split_off_mut(..frame_bytes).map(|frame| &mut frame[2..])
}
