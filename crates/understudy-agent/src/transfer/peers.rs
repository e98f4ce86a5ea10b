//! The hosts that can be asked for file content or images.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use tokio::time::timeout;
use understudy_core::detector::PeerHealth;
use understudy_network::link::Priority;
use understudy_protocol::codec::decode_value;
use understudy_protocol::files::ContentReference;
use understudy_protocol::records::HostIdentity;

use super::messages::{Reply, Request};
use crate::clock::read_host_time;
use crate::host::Host;

/// A host that has been silent for this time holds nothing. A shorter pause costs time, and gives no error.
pub(super) const HOLDER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// A host that can be asked for content.
pub(super) struct Peer {
    pub identity: HostIdentity,
    /// Whether it sends heartbeats to this host, as the members of its matches do.
    pub is_monitored: bool,
    /// What is left of [`HOLDER_SILENCE_TIMEOUT`].
    pub reply_timeout: Duration,
}

impl Peer {
    pub fn new(identity: HostIdentity) -> Self {
        Self { identity, is_monitored: true, reply_timeout: HOLDER_SILENCE_TIMEOUT }
    }

    /// Returns whether this peer holds each of `contents`. It can then send them.
    pub async fn query_contents(
        &self,
        host: &Host,
        contents: &[ContentReference],
        priority: Priority,
    ) -> anyhow::Result<Vec<bool>> {
        let describe_silence = |_| anyhow!("host {} did not answer", self.identity.name);
        let send_query = async {
            let mut link = host.links.open_link(&self.identity, priority).await?;
            link.send_message(&Request::FindContents(contents.to_vec())).await?;
            let frame = link.receive_frame().await?;
            anyhow::Ok((link, frame))
        };
        let (mut link, mut frame) =
            timeout(self.reply_timeout, send_query).await.map_err(describe_silence)??;
        while frame.is_empty() {
            let next_frame = timeout(HOLDER_SILENCE_TIMEOUT, link.receive_frame());
            frame = next_frame.await.map_err(describe_silence)??;
        }
        let reply: Reply<Vec<bool>> = decode_value(&frame)?;
        host.links.release_link(link);
        let flags = reply.map_err(|reason| anyhow!("host {}: {reason}", self.identity.name))?;
        ensure!(
            flags.len() == contents.len(),
            "a reply has {} flags for {} files",
            flags.len(),
            contents.len()
        );
        Ok(flags)
    }
}

/// Returns the other hosts that are alive, or have only just fallen silent.
pub(super) fn list_peers(host: &Host) -> Vec<Peer> {
    let others = host.membership.list_hosts().into_iter();
    let others = others.filter(|other| other.record.identity.agent != host.identity.agent);
    others
        .filter_map(|other| {
            let last_received_at =
                host.membership.get_last_received_at(other.record.identity.agent);
            let silence = match other.health {
                PeerHealth::Failed => read_host_time() - last_received_at?,
                _ => Duration::ZERO,
            };
            Some(Peer {
                identity: other.record.identity,
                is_monitored: last_received_at.is_some(),
                reply_timeout: HOLDER_SILENCE_TIMEOUT.checked_sub(silence)?,
            })
        })
        .collect()
}
