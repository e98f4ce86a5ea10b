//! What a member says of its role, also to a client that may not call `Maintenance.Status`.
//!
//! That call needs the role `root` in etcd 3.4.42 and later, 3.5.28 to 3.5.31 and 3.6.0 to 3.6.11. No other gRPC response
//! names the leader, so such a client reads the metrics of the member.

use std::time::{Duration, Instant};

use tonic::{Code, Status};

use super::identity::ClusterIdentity;
use super::member::Member;
use super::messages::{ALARM_TYPE_NOSPACE, AlarmRequest, RangeRequest, StatusRequest};

#[derive(Debug, PartialEq)]
pub(super) struct MemberStatus {
    /// False if the member knows no leader.
    pub has_leader: bool,
    /// The term, if the member is the leader.
    pub leader_term: Option<u64>,
    /// Whether the cluster has the alarm `NOSPACE`, if the member was asked.
    pub has_space_alarm: Option<bool>,
}

/// Returns the status of `member`, and the latency of a request that involves no other member and no disk.
/// It fails for a learner, which serves no request of this client.
pub(super) async fn read_status(
    identity: &ClusterIdentity,
    member: &Member,
) -> Result<(MemberStatus, Duration), Status> {
    let sent_at = Instant::now();
    let result = identity.send_request(member, StatusRequest {}).await;
    let latency = sent_at.elapsed();
    let status = match result {
        Ok(response) if response.is_learner => {
            member.record_failure("is a learner");
            return Err(Status::unavailable("the member is a learner"));
        }
        Ok(response) => MemberStatus {
            has_leader: response.leader != 0,
            leader_term: response.get_leader_term(),
            has_space_alarm: Some(response.has_space_alarm()),
        },
        Err(error) if is_permission_error(&error) => derive_status(identity, member).await?,
        Err(error) => return Err(error),
    };
    Ok((status, latency))
}

/// etcd 3.5 does not convert the errors of maintenance calls to a gRPC code.
fn is_permission_error(error: &Status) -> bool {
    error.code() == Code::PermissionDenied || error.message().contains("permission denied")
}

/// Uses only requests that any role may send. Without metrics, the member counts as a follower.
async fn derive_status(
    identity: &ClusterIdentity,
    member: &Member,
) -> Result<MemberStatus, Status> {
    // The term is read first, so that a deposed leader is not credited with the term of its successor.
    // The read is local, so a member without a leader answers it too.
    let read = RangeRequest { serializable: true, ..identity.create_check() };
    let term = identity.send_request(member, read).await?.header.raft_term;
    let metrics = member.read_metrics().await.unwrap_or_default();
    let find_flag = |name: &str| {
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.map(|value| value != "0")
    };
    let (has_leader, is_leader) =
        (find_flag("etcd_server_has_leader").unwrap_or(true), find_flag("etcd_server_is_leader"));
    let mut has_space_alarm = None;
    // This request is a Raft proposal, so one member gets it. In etcd 3.4, its response has no header.
    if has_leader && is_leader != Some(false) {
        has_space_alarm = match member.send_request(AlarmRequest {}).await {
            Ok(response) => Some(response.alarms.iter().any(|it| it.alarm == ALARM_TYPE_NOSPACE)),
            // etcd 3.4.42, 3.5.28 and 3.6.9 allow it only for the role `root`.
            Err(error) if is_permission_error(&error) => None,
            Err(error) => return Err(error),
        };
    }
    Ok(MemberStatus {
        has_leader,
        leader_term: (is_leader == Some(true)).then_some(term),
        has_space_alarm,
    })
}

#[cfg(test)]
mod tests {
    use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
    use understudy_testing::wait_until_async;

    use super::*;
    use crate::ArbiterConfig;
    use crate::etcd::create_members;

    #[tokio::test]
    async fn finds_the_leader_and_the_alarm_without_the_status_call() {
        let options = LocalEtcdOptions { use_tls: true, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let ArbiterConfig::Etcd { endpoints, tls, .. } = etcd.get_config() else { unreachable!() };
        let members = create_members(&endpoints, tls.as_ref()).await.unwrap();
        let identity = ClusterIdentity::new(&members, b"probe".into(), None);
        for has_space_alarm in [false, true] {
            if has_space_alarm {
                etcd.raise_space_alarm().unwrap();
            }
            // An election between two requests makes the results differ.
            let has_same_results = async || {
                let (leader_index, term) =
                    (etcd.find_leader().await.unwrap(), etcd.find_term().await.unwrap());
                for (index, member) in members.iter().enumerate() {
                    let is_leader = index == leader_index;
                    let expected = MemberStatus {
                        has_leader: true,
                        leader_term: is_leader.then_some(term),
                        has_space_alarm: is_leader.then_some(has_space_alarm),
                    };
                    if derive_status(&identity, member).await.ok() != Some(expected) {
                        return false;
                    }
                }
                true
            };
            wait_until_async(has_same_results, Duration::from_secs(30)).await;
        }
    }
}
