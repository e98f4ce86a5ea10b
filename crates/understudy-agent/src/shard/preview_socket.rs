//! The socket for previews of records. A backup needs them only once it suspects its primary, so this
//! socket never wakes the shard, and a preview schedules no replica.

use std::io;
use std::net::UdpSocket;
use std::time::Duration;

use understudy_network::datagram::DatagramOpener;
use understudy_network::udp::{BATCH_PACKET_COUNT, ReceiveBatch};
use understudy_protocol::codec::SequenceDecoder;
use understudy_protocol::peer::{HostTag, PeerBody, PeerMessage};
use understudy_protocol::time::HostTime;

use super::MAX_BATCH_COUNT;
use super::table::ReplicaTable;
use crate::metrics::Traffic;

/// The least time between reads. It is below the silence after which a host is suspected, which is 24 ms
/// for a failure timeout of 40 ms. A preview that is read late or dropped only costs a copy of pages.
const READ_INTERVAL: Duration = Duration::from_millis(15);

pub(crate) struct PreviewSocket {
    socket: UdpSocket,
    next_read_at: HostTime,
}

impl From<UdpSocket> for PreviewSocket {
    fn from(socket: UdpSocket) -> Self {
        Self { socket, next_read_at: HostTime(0) }
    }
}

impl PreviewSocket {
    /// Passes the waiting previews to their replicas, if a read is due.
    pub(super) fn receive_previews(
        &mut self,
        now: HostTime,
        batch: &mut ReceiveBatch,
        opener: &mut DatagramOpener,
        table: &mut ReplicaTable,
        traffic: &mut Traffic,
    ) -> io::Result<()> {
        if now < self.next_read_at {
            return Ok(());
        }
        self.next_read_at = now + READ_INTERVAL;
        for _ in 0..MAX_BATCH_COUNT {
            let packet_count = batch.receive_packets(&self.socket)?;
            for (_, datagram) in batch.get_packets() {
                traffic.received_packets += 1;
                traffic.received_bytes += datagram.len() as u64;
                let Some((_, _, payload)) = opener.open_datagram(datagram) else { continue };
                let messages = SequenceDecoder::<(HostTag, PeerMessage<'_>)>::new(payload);
                for (_, message) in messages.flatten() {
                    if let PeerBody::Preview { .. } = message.body
                        && let Some(slot) = table.find_slot(message.receiver)
                    {
                        // A preview has no answer.
                        slot.replica.handle_message(now, message);
                    }
                }
            }
            if packet_count < BATCH_PACKET_COUNT {
                break;
            }
        }
        Ok(())
    }
}
