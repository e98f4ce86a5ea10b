//! Answers players who ask where their match runs, from the arbiter.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use understudy_arbiter::Arbiter;
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::{LocateAnswer, LocateRequest, encode_locate_reply};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchRecord;

/// The bound on waiting requests. Further ones are dropped, and the client repeats them.
pub(crate) const MAX_QUEUED_REQUEST_COUNT: usize = 8_192;

/// The bounds of the pause between rounds of reads. A match costs the arbiter at most one read per round.
const MIN_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The pause is the duration of the round times this. All players of a frozen match ask after 1.5 s, and
/// the cause of the freeze may be an arbiter that is busy with claims.
const PAUSE_FACTOR: u32 = 8;

/// An authenticated request and its source.
pub(crate) type QueuedRequest = (LocateRequest, SocketAddr);

pub(crate) async fn run_locator(
    arbiter: Arbiter,
    socket: UdpSocket,
    mut requests: mpsc::Receiver<QueuedRequest>,
) {
    let mut round = Vec::new();
    while requests.recv_many(&mut round, MAX_QUEUED_REQUEST_COUNT).await > 0 {
        let mut requests_by_name: HashMap<String, Vec<QueuedRequest>> = HashMap::new();
        for request in round.drain(..) {
            requests_by_name.entry(request.0.match_name.clone()).or_default().push(request);
        }
        let started_at = Instant::now();
        let mut reads = JoinSet::new();
        for (name, requests) in requests_by_name {
            let arbiter = arbiter.clone();
            reads.spawn(async move { (arbiter.get_record::<MatchRecord>(&name).await, requests) });
        }
        while let Some(read) = reads.join_next().await {
            let Ok((result, requests)) = read else { continue };
            for (request, source) in requests {
                let answer = result.as_ref().map_or(LocateAnswer::ArbiterUnavailable, |record| {
                    create_answer(request.match_id, record.as_ref().map(|record| &record.value))
                });
                // A reply that the socket refuses is like one that the network loses.
                let _ = socket.send_to(&encode_locate_reply(&request, &answer), source);
            }
        }
        tokio::time::sleep((started_at.elapsed() * PAUSE_FACTOR).clamp(MIN_PAUSE, MAX_PAUSE)).await;
    }
}

fn create_answer(match_id: MatchId, record: Option<&MatchRecord>) -> LocateAnswer {
    match record.filter(|record| record.descriptor.id == match_id) {
        Some(record) => record.into(),
        None => {
            LocateAnswer::Ended(ExitStatus::Aborted("the record of the match has expired".into()))
        }
    }
}
