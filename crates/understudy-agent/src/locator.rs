//! Answers players who ask where their match runs, from the arbiter.

use std::collections::HashMap;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use understudy_arbiter::Arbiter;
use understudy_network::udp::SendBatch;
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::{LocateAnswer, LocateRequest, encode_locate_reply};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchRecord;
use understudy_protocol::sink::{PacketSink, UdpPath};

/// The bound on waiting requests. Further ones are dropped, and the client repeats them.
pub(crate) const MAX_QUEUED_REQUEST_COUNT: usize = 8_192;

/// The bounds of the pause between rounds of reads. A match costs the arbiter at most one read per round.
const MIN_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The pause is the duration of the round times this. All players of a frozen match ask after 1.5 s, and
/// the cause of the freeze may be an arbiter that is busy with claims.
const PAUSE_FACTOR: u32 = 8;

/// An authenticated request and its source.
pub(crate) type QueuedRequest = (LocateRequest, UdpPath);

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
                replies.send_on_path(source, &encode_locate_reply(&request, &answer));
            }
            replies.flush_packets();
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

#[cfg(test)]
mod tests {
    use understudy_arbiter::{LocalEtcd, LocalEtcdOptions};
    use understudy_protocol::player::locate::encode_locate_request;
    use understudy_protocol::player::{SessionId, decode_locate_request};
    use understudy_protocol::records::MatchDescriptor;
    use understudy_protocol::time::WallTime;
    use understudy_protocol::token::{ClusterKey, TokenClaims, issue_token};

    use super::*;

    fn create_request() -> LocateRequest {
        let descriptor = MatchDescriptor {
            id: MatchId(1),
            name: "located".into(),
            ports: Vec::new(),
            labels: Default::default(),
            request_hash: String::new(),
            memory_request_bytes: 0,
            is_recorded: false,
            is_pinned: false,
            created_at: WallTime(0),
            arbiter_shard: 0,
        };
        let cluster_key = ClusterKey::from_bytes([1; _]);
        let claims = TokenClaims { player_id: 1, expires_at: WallTime(0), session_limit: 1 };
        let token = issue_token(&cluster_key, &descriptor, claims, Vec::new());
        let mut buffer = [0; _];
        let length = encode_locate_request(&token, SessionId(1), &mut buffer);
        decode_locate_request(&cluster_key, &buffer[..length]).unwrap()
    }

    #[tokio::test]
    async fn pauses_after_a_slow_read_of_the_arbiter() {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        let (sender, requests) = mpsc::channel(1);
        tokio::spawn(run_locator(arbiter, UdpSocket::bind("127.0.0.1:0").unwrap(), requests));
        let player = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let request = (create_request(), player.local_addr().unwrap().into());

        etcd.stop_member(0).unwrap();
        // The channel has room for the second request once the first round has begun.
        sender.send(request.clone()).await.unwrap();
        sender.send(request).await.unwrap();
        tokio::time::sleep(MAX_PAUSE / PAUSE_FACTOR).await;
        let continued_at = Instant::now();
        etcd.continue_member(0).unwrap();
        for _ in 0..2 {
            player.recv(&mut [0; 1]).await.unwrap();
        }
        assert!(continued_at.elapsed() >= MAX_PAUSE);
    }
}
