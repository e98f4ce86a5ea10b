//! Finds the hosts that hold files of a lazy tree, in their caches or in their own system directories.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use understudy_core::detector::PeerHealth;
use understudy_network::link::{Link, Priority};
use understudy_protocol::codec::decode_value;
use understudy_protocol::files::ContentReference;
use understudy_protocol::records::HostIdentity;

use super::fetch_content;
use crate::clock::read_host_time;
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::host::Host;
use crate::transfer::messages::{Reply, Request};
use crate::transfer::receiver::run_with_keepalives;

/// The bound on the files of one query.
pub(super) const MAX_QUERY_FILE_COUNT: usize = 256;

/// A host that has been silent for this time holds nothing. A shorter pause costs time, and gives no error.
const HOLDER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

const QUERY_CONCURRENCY: usize = 32;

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

    /// Returns whether this peer holds each of `contents`. It then has them in its cache.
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
            let last_heard = host.membership.get_last_heard(other.record.identity.agent);
            let silence = match other.health {
                PeerHealth::Failed => read_host_time() - last_heard?,
                _ => Duration::ZERO,
            };
            Some(Peer {
                identity: other.record.identity,
                is_monitored: last_heard.is_some(),
                reply_timeout: HOLDER_SILENCE_TIMEOUT.checked_sub(silence)?,
            })
        })
        .collect()
}

/// Puts `content`, for which players wait, in the cache. Returns `false` if no other host holds it.
pub(crate) async fn fetch_from_any_host(
    host: &Arc<Host>,
    content: &ContentReference,
) -> anyhow::Result<bool> {
    let (monitored_peers, other_peers) =
        list_peers(host).into_iter().partition(|it| it.is_monitored);
    let mut result = Ok(false);
    for peers in [monitored_peers, other_peers] as [Vec<Peer>; 2] {
        let query_peer = |peer: Peer| async move {
            let flags = peer.query_contents(host, std::slice::from_ref(content), Priority::Seeding);
            flags.await.is_ok_and(|flags| flags[0]).then_some(peer.identity)
        };
        let mut holders = stream::iter(peers).map(query_peer).buffer_unordered(QUERY_CONCURRENCY);
        while let Some(holder) = holders.next().await {
            let Some(holder) = holder else { continue };
            match fetch_content(host, &holder, content.clone()).await {
                Ok(()) => return Ok(true),
                Err(error) => result = Err(error),
            }
        }
    }
    result
}

/// Answers `Request::FindContents`.
pub(in crate::transfer) async fn answer_query(
    host: &Arc<Host>,
    link: &mut Link,
    contents: Vec<ContentReference>,
) -> anyhow::Result<()> {
    let file_count = contents.len();
    ensure!(file_count <= MAX_QUERY_FILE_COUNT, "a query names {file_count} files");
    let host = host.clone();
    let import = run_file_operation(FILE_TIMEOUT, move |progress| {
        let import_file = |it| host.system_files.import_original(it, &host.content_cache, progress);
        contents.iter().map(import_file).collect::<std::io::Result<_>>()
    });
    let reply: Reply<Vec<bool>> =
        run_with_keepalives(link, import).await.map_err(|error| format!("{error:#}"));
    Ok(link.send_message(&reply).await?)
}
