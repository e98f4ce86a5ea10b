//! Answers players who ask where their match runs, from the arbiter. While that is unavailable, they also get
//! the route that this host knows.

use std::collections::{HashMap, HashSet};
use std::net::UdpSocket;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use understudy_arbiter::Arbiter;
use understudy_network::udp::SendBatch;
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::{LocateAnswer, LocateRequest, Route, encode_locate_reply};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchRecord;
use understudy_protocol::sink::{PacketSink, UdpPath};

/// The bound on waiting requests. Further ones are dropped, and the client repeats them.
pub(crate) const MAX_QUEUED_REQUEST_COUNT: usize = 8_192;

/// The pause between rounds of reads. A match costs the arbiter at most one read per round.
const ROUND_PAUSE: Duration = Duration::from_millis(10);

/// An authenticated request, its source, and the latest route that a replica on this host has known.
pub(crate) type QueuedRequest = (LocateRequest, UdpPath, Option<Route>);

pub(crate) async fn run_locator(
    arbiter: Arbiter,
    socket: UdpSocket,
    mut requests: mpsc::Receiver<QueuedRequest>,
) {
    let mut replies = SendBatch::from(socket);
    let mut round = Vec::new();
    while requests.recv_many(&mut round, MAX_QUEUED_REQUEST_COUNT).await > 0 {
        let mut requests_by_name: HashMap<String, Vec<QueuedRequest>> = HashMap::new();
        for request in round.drain(..) {
            requests_by_name.entry(request.0.match_name.clone()).or_default().push(request);
        }
        let mut reads = JoinSet::new();
        for (name, requests) in requests_by_name {
            let arbiter = arbiter.clone();
            reads.spawn(async move { (read_record(&arbiter, &name, &requests).await, requests) });
        }
        while let Some(read) = reads.join_next().await {
            let Ok((lookup, requests)) = read else { continue };
            for (request, source, known_route) in requests {
                let answer = lookup.create_answer(request.match_id);
                // Both replies together are shorter than the request.
                if let (Some(route), LocateAnswer::ArbiterUnavailable) = (known_route, &answer) {
                    let reply = encode_locate_reply(&request, &LocateAnswer::Route(route));
                    replies.send_on_path(source, &reply);
                }
                replies.send_on_path(source, &encode_locate_reply(&request, &answer));
            }
            replies.flush_packets();
        }
        tokio::time::sleep(ROUND_PAUSE).await;
    }
}

/// What the arbiter has shown about a name. The default is nothing.
#[derive(Default)]
struct Lookup {
    record: Option<MatchRecord>,
    /// The requested matches of that name that are known to be removed.
    removed_ids: Vec<MatchId>,
}

async fn read_record(arbiter: &Arbiter, name: &str, requests: &[QueuedRequest]) -> Lookup {
    let Ok(stored) = arbiter.get_record::<MatchRecord>(name).await else {
        return Lookup::default();
    };
    let record = stored.map(|stored| stored.value);
    let match_id = record.as_ref().map(|record| record.descriptor.id);
    let missing_ids: HashSet<_> =
        requests.iter().map(|it| it.0.match_id).filter(|id| Some(*id) != match_id).collect();
    let proofs = Vec::from_iter(missing_ids.into_iter().map(|id| async move {
        arbiter.is_removal_proven(id).await.unwrap_or(false).then_some(id)
    }));
    Lookup { record, removed_ids: join_all(proofs).await.into_iter().flatten().collect() }
}

impl Lookup {
    fn create_answer(&self, match_id: MatchId) -> LocateAnswer {
        match self.record.as_ref().filter(|record| record.descriptor.id == match_id) {
            Some(record) => record.into(),
            None if self.removed_ids.contains(&match_id) => LocateAnswer::Ended(
                ExitStatus::Aborted("the record of the match has expired".into()),
            ),
            None => LocateAnswer::ArbiterUnavailable,
        }
    }
}
