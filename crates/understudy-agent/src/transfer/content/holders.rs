//! Finds the hosts that hold files of a lazy tree, in their caches or in their own system directories.

use std::sync::Arc;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use understudy_network::link::{Link, Priority};
use understudy_protocol::files::ContentReference;

use super::fetch_content;
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::host::Host;
use crate::transfer::messages::{Reply, run_with_keepalives};
use crate::transfer::peers::{Peer, list_peers};

/// The bound on the files of one query.
pub(super) const MAX_QUERY_FILE_COUNT: usize = 256;

const QUERY_CONCURRENCY: usize = 32;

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
