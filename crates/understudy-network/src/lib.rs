//! The transports of an agent: batched UDP, authenticated datagrams for logs and heartbeats, and
//! TLS links for bulk transfers.

pub mod accept;
pub mod datagram;
pub mod http;
pub mod link;
pub mod send_queue;
pub mod socket_drops;
mod socket_option;
mod traffic_class;
pub mod udp;
