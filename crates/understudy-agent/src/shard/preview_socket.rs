//! The socket for previews of records. A backup needs them only once it suspects its primary, so this
//! socket never wakes the shard, and a preview schedules no replica.

use std::io;
use std::net::UdpSocket;
use std::time::Duration;

use understudy_network::datagram::DatagramOpener;
use understudy_network::udp::{BATCH_PACKET_COUNT, ReceiveBatch};
use understudy_protocol::codec::SequenceDecoder;
use understudy_protocol::peer::HostTag;
use understudy_protocol::replication::{Body, Message};
use understudy_protocol::time::HostTime;

use super::MAX_BATCH_COUNT;
use super::table::ReplicaTable;
use crate::metrics::Traffic;

/// The time between reads while no takeover is near. A preview that is read late or dropped only costs a
/// copy of pages.
const READ_INTERVAL: Duration = Duration::from_millis(15);

pub(crate) struct PreviewSocket {
    socket: UdpSocket,
    batch: ReceiveBatch,
    next_read_at: HostTime,
}

impl From<UdpSocket> for PreviewSocket {
    fn from(socket: UdpSocket) -> Self {
        Self { socket, batch: ReceiveBatch::new(), next_read_at: HostTime(0) }
    }
}

impl PreviewSocket {
    /// Makes a read due, since a replica may be about to leave its epoch.
    pub(super) fn request_read(&mut self) {
        self.next_read_at = HostTime(0);
    }

    /// Passes the waiting previews to their replicas, if a read is due.
    pub(super) fn receive_previews(
        &mut self,
        now: HostTime,
        opener: &mut DatagramOpener,
        table: &mut ReplicaTable,
        traffic: &mut Traffic,
    ) -> io::Result<()> {
        if now < self.next_read_at {
            return Ok(());
        }
        self.next_read_at = now + READ_INTERVAL;
        for _ in 0..MAX_BATCH_COUNT {
            let packet_count = self.batch.receive_packets(&self.socket)?;
            for (_, datagram) in self.batch.get_packets() {
                traffic.received_packets += 1;
                traffic.received_bytes += datagram.len() as u64;
                let Some((_, _, payload)) = opener.open_datagram(datagram) else { continue };
                let messages = SequenceDecoder::<(HostTag, Message<'_>)>::new(payload);
                for (_, message) in messages.flatten() {
                    if let Body::Preview(_) = message.body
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
