//! Non-blocking UDP sockets, one per shard, with batched reception and transmission.

mod bind;
mod control;
mod receive;
mod send;

pub use bind::{
    PeerSockets, bind_peer_sockets, bind_socket, bind_steered_sockets, get_shard_index,
};
pub use control::{MAX_COALESCED_BYTES, request_arrival_times, request_coalescing};
pub use receive::ReceiveBatch;
pub use send::{SendBatch, SendCounters};

/// The largest UDP payload that a batch receives by default. Longer packets are dropped.
pub const MAX_PACKET_BYTES: usize = 2048;

/// The number of packets per system call. It is also the kernel's lowest limit on GSO segments.
pub const BATCH_PACKET_COUNT: usize = 64;

fn create_message_header() -> libc::mmsghdr {
    // SAFETY: `mmsghdr` consists of integers and raw pointers, for which zero is a valid value.
    unsafe { std::mem::zeroed() }
}

fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    std::array::from_fn(|index| bytes[offset + index])
}
