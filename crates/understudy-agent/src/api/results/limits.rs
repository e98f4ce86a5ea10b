//! Bounds the downloads that an agent streams at once, so that their clients exhaust neither its memory
//! nor its threads and descriptors.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use axum::body::Body;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc};
use tokio::time::timeout;
use understudy_operator::api::ErrorCode;
use understudy_protocol::ids::MatchId;

use crate::api::error::{ApiResult, RequestError};

/// Further downloads wait for `ADMISSION_TIMEOUT`, and then fail.
const MAX_DOWNLOAD_COUNT: usize = 256;
const MAX_MATCH_DOWNLOAD_COUNT: usize = 32;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(15);

/// A download is aborted if its client takes no frame for this long.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Forwarded requests have their own permits, since their senders hold one. Two agents would otherwise
/// wait for each other.
static AGENT_PERMITS: [Semaphore; 2] = [const { Semaphore::const_new(MAX_DOWNLOAD_COUNT) }; 2];

/// A match, and whether the request is forwarded.
type PermitKey = (MatchId, bool);

/// Entries without a holder or a waiter are removed by the next call.
static MATCH_PERMITS: LazyLock<Mutex<HashMap<PermitKey, Weak<Semaphore>>>> =
    LazyLock::new(Mutex::default);

/// The right to stream one download.
pub(super) struct DownloadPermit {
    _match_permit: OwnedSemaphorePermit,
    _agent_permit: SemaphorePermit<'static>,
}

fn get_match_permits(key: PermitKey) -> Arc<Semaphore> {
    let mut matches = MATCH_PERMITS.lock();
    matches.retain(|_, permits| permits.strong_count() > 0);
    let permits = (matches.get(&key).and_then(Weak::upgrade))
        .unwrap_or_else(|| Arc::new(Semaphore::new(MAX_MATCH_DOWNLOAD_COUNT)));
    matches.insert(key, Arc::downgrade(&permits));
    permits
}

impl DownloadPermit {
    pub async fn acquire_permit(
        host_name: &str,
        match_id: MatchId,
        is_forwarded: bool,
    ) -> ApiResult<Self> {
        let acquisition = async {
            let _match_permit =
                get_match_permits((match_id, is_forwarded)).acquire_owned().await.ok()?;
            Some(Self {
                _match_permit,
                _agent_permit: AGENT_PERMITS[usize::from(is_forwarded)].acquire().await.ok()?,
            })
        };
        timeout(ADMISSION_TIMEOUT, acquisition).await.ok().flatten().ok_or_else(|| {
            let message = format!(
                "host {host_name} is at its limit of {MAX_DOWNLOAD_COUNT} downloads, or of \
                 {MAX_MATCH_DOWNLOAD_COUNT} for one match"
            );
            RequestError::new(ErrorCode::HostUnavailable, message)
        })
    }

    /// Returns a body with the frames of `source`. A task reads them, so `source` and the permit are
    /// released after `CLIENT_TIMEOUT` even if nobody polls the body.
    pub fn stream_body(self, source: Body) -> Body {
        let (sender, receiver) = mpsc::channel(1);
        tokio::spawn(async move {
            let (_permit, mut frames) = (self, source.into_data_stream());
            while let Ok(Ok(slot)) = timeout(CLIENT_TIMEOUT, sender.reserve()).await {
                let frame = frames.next().await;
                let is_last = !matches!(frame, Some(Ok(_)));
                slot.send(frame);
                if is_last {
                    return;
                }
            }
        });
        Body::from_stream(stream::try_unfold(receiver, |mut receiver| async {
            let frame = receiver.recv().await.ok_or(io::ErrorKind::TimedOut)?;
            io::Result::Ok(
                frame.transpose().map_err(io::Error::other)?.map(|frame| (frame, receiver)),
            )
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_downloads_block_only_their_own_match_and_then_fail() {
        let start_download = async |match_id| {
            let permit = DownloadPermit::acquire_permit("host-1", MatchId(match_id), false).await?;
            let frames = stream::iter(["first", "second"].map(io::Result::Ok));
            ApiResult::Ok(permit.stream_body(Body::from_stream(frames)))
        };
        let read_body = |body| axum::body::to_bytes(body, usize::MAX);
        let mut stalled_bodies = Vec::new();
        for _ in 0..MAX_MATCH_DOWNLOAD_COUNT {
            stalled_bodies.push(start_download(1).await.unwrap());
        }
        assert!(start_download(1).await.unwrap_err().has_code(ErrorCode::HostUnavailable));
        assert_eq!(read_body(start_download(2).await.unwrap()).await.unwrap(), "firstsecond");

        // The stalled downloads may wait for the sender of a forwarded one.
        assert!(DownloadPermit::acquire_permit("host-1", MatchId(1), true).await.is_ok());

        tokio::time::sleep(CLIENT_TIMEOUT).await;
        assert_eq!(read_body(start_download(1).await.unwrap()).await.unwrap(), "firstsecond");
        for body in stalled_bodies {
            read_body(body).await.unwrap_err();
        }

        // The limit of the agent is separate for forwarded requests too.
        let mut permits = Vec::new();
        for match_id in (0..MAX_DOWNLOAD_COUNT as u64).map(MatchId) {
            permits.push(DownloadPermit::acquire_permit("host-1", match_id, false).await.unwrap());
        }
        assert!(start_download(1).await.unwrap_err().has_code(ErrorCode::HostUnavailable));
        assert!(DownloadPermit::acquire_permit("host-1", MatchId(1), true).await.is_ok());
    }
}
