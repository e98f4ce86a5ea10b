//! Finds the hosts that hold content, in their caches or in their own system directories.

use std::sync::Arc;

use anyhow::ensure;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, stream};
use understudy_network::link::{Link, Priority};
use understudy_protocol::files::ContentReference;
use understudy_protocol::records::HostIdentity;

use super::fetch_content;
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::host::Host;
use crate::transfer::messages::{Reply, run_with_keepalives};
use crate::transfer::peers::{Peer, list_peers};

/// The bound on the files of one query.
pub(super) const MAX_QUERY_FILE_COUNT: usize = 256;

const QUERY_CONCURRENCY: usize = 32;

/// Returns the hosts that hold `content` as they answer. The monitored ones are asked first.
pub(super) fn find_holders<'a>(
    host: &'a Host,
    content: &'a ContentReference,
    priority: Priority,
) -> BoxStream<'a, HostIdentity> {
    let (monitored_peers, other_peers) =
        list_peers(host).into_iter().partition(|it| it.is_monitored);
    let query_peer = move |peer: Peer| async move {
        let flags = peer.query_contents(host, std::slice::from_ref(content), priority);
        flags.await.is_ok_and(|flags| flags[0]).then_some(peer.identity)
    };
    let query_peers = move |peers: Vec<Peer>| {
        stream::iter(peers).map(query_peer).buffer_unordered(QUERY_CONCURRENCY)
    };
    let answers = query_peers(monitored_peers).chain(query_peers(other_peers));
    answers.filter_map(std::future::ready).boxed()
}

/// Puts `content`, for which players wait, in the cache. Returns `false` if no other host holds it.
pub(crate) async fn fetch_from_any_host(
    host: &Arc<Host>,
    content: &ContentReference,
) -> anyhow::Result<bool> {
    let (mut holders, mut result) = (find_holders(host, content, Priority::Seeding), Ok(false));
    while let Some(holder) = holders.next().await {
        match fetch_content(host, &holder, content.clone()).await {
            Ok(()) => return Ok(true),
            Err(error) => result = Err(error),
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
        let (system_files, cache) = (&host.system_files, &host.content_cache);
        // A system file is sent from its original, so that a host which differs fills no other disk.
        let holds_file = |content: &ContentReference| {
            Ok(!cache.contains_hash(&content.hash)
                && system_files.verify_original(content, progress)
                || system_files.import_original(content, cache, progress)?)
        };
        contents.iter().map(holds_file).collect::<std::io::Result<_>>()
    });
    let reply: Reply<Vec<bool>> =
        run_with_keepalives(link, import).await.map_err(|error| format!("{error:#}"));
    Ok(link.send_message(&reply).await?)
}
