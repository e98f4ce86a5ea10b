//! Keeps a client to one etcd cluster. The address of a retired member may pass to another cluster, whose
//! answers would report every record as absent.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use tokio::time::timeout;
use tonic::Status;

use super::member::Member;
use super::messages::{MemberListRequest, Method, RangeRequest, ResponseHeader};
use crate::CALL_TIMEOUT;

/// The etcd member that has answered at an endpoint.
struct AnsweringMember {
    cluster_and_member_id: (u64, u64),
    /// The client URLs in its list of members. They are read only if another endpoint has the same identifiers.
    client_urls: Option<Vec<String>>,
    is_verified: Arc<AtomicBool>,
}

/// The cluster to which more than half of the endpoints belong. Once it is known, only a cluster that also has
/// `fleet_key` replaces it.
pub(super) struct ClusterIdentity {
    cluster_id: Mutex<Option<u64>>,
    /// The `is_verified` of each member.
    verifications: Vec<Arc<AtomicBool>>,
    /// A key that only a client of this fleet writes, and that a backup of its arbiter has.
    fleet_key: Option<Vec<u8>>,
    /// Each URL with the cluster that has answered there, or else one that lists it as a client URL.
    endpoints: Mutex<Vec<(String, Option<u64>)>>,
    /// By URL, the members at the endpoints whose latest request was answered.
    answering_members: Mutex<HashMap<String, AnsweringMember>>,
    /// The key that checks read. It has the key prefix, to which a role may limit the client.
    check_key: Vec<u8>,
}

impl ClusterIdentity {
    pub(super) fn new(members: &[Member], check_key: Vec<u8>, fleet_key: Option<Vec<u8>>) -> Self {
        let endpoints = members.iter().map(|member| (member.url.clone(), None)).collect();
        let verifications = members.iter().map(|member| member.is_verified.clone()).collect();
        Self {
            cluster_id: Mutex::default(),
            verifications,
            fleet_key,
            endpoints: Mutex::new(endpoints),
            answering_members: Mutex::default(),
            check_key,
        }
    }

    pub(super) fn create_check(&self) -> RangeRequest {
        RangeRequest::create_check(self.check_key.clone())
    }

    /// Sends `request` once. A `member` of another cluster fails as unavailable, and receives no write.
    pub(super) async fn send_request<M: Method>(
        &self,
        member: &Member,
        request: M,
    ) -> Result<M::Response, Status> {
        if !M::IS_READ_ONLY && !member.is_verified.load(Ordering::Relaxed) {
            let response = self.send_unverified(member, self.create_check()).await?;
            self.verify_member(member, &response.header).await?;
        }
        let response = self.send_unverified(member, request).await?;
        self.verify_member(member, M::get_header(&response)).await?;
        Ok(response)
    }

    async fn send_unverified<M: Method>(
        &self,
        member: &Member,
        request: M,
    ) -> Result<M::Response, Status> {
        member.send_request(request).await.inspect_err(|_| {
            if !member.is_verified.load(Ordering::Relaxed) {
                self.answering_members.lock().unwrap().remove(&member.url);
            }
        })
    }

    /// Returns the URL of another store that answers with the identifiers in `header`. Members that are restored
    /// from one snapshot without `--initial-cluster` are such stores. Two URLs of one member list the same members.
    async fn find_duplicate_store(
        &self,
        member: &Member,
        header: &ResponseHeader,
    ) -> Option<String> {
        let ids = (header.cluster_id, header.member_id);
        let is_duplicate = |(url, other): &(&String, &AnsweringMember)| {
            **url != member.url && other.cluster_and_member_id == ids
        };
        let has_duplicate =
            self.answering_members.lock().unwrap().iter().any(|it| is_duplicate(&it));
        let mut client_urls = None;
        if has_duplicate {
            let list = member.send_request(MemberListRequest {}).await;
            let members = list.into_iter().flat_map(|list| list.members);
            client_urls = Some(Vec::from_iter(members.flat_map(|it| it.client_urls)));
        }
        let mut answering_members = self.answering_members.lock().unwrap();
        let mut duplicate_url = None;
        for (url, other) in answering_members.iter().filter(is_duplicate) {
            let is_other_store =
                (client_urls.as_ref().zip(other.client_urls.as_ref())).map(|(own, other)| {
                    !own.is_empty()
                        && !other.is_empty()
                        && own.iter().all(|url| !other.contains(url))
                });
            // Its next request then compares the lists too.
            if is_other_store != Some(false) {
                other.is_verified.store(false, Ordering::Relaxed);
            }
            duplicate_url = duplicate_url.or((is_other_store == Some(true)).then(|| url.clone()));
        }
        let is_verified = member.is_verified.clone();
        let entry = AnsweringMember { cluster_and_member_id: ids, client_urls, is_verified };
        answering_members.insert(member.url.clone(), entry);
        duplicate_url
    }

    async fn verify_member(&self, member: &Member, header: &ResponseHeader) -> Result<(), Status> {
        if !member.is_verified.load(Ordering::Relaxed)
            && let Some(url) = self.find_duplicate_store(member, header).await
        {
            let cause = format!(
                "is a separate etcd cluster with the same member ID as {url}; restore the snapshot on \
                 each member with the --name, --initial-cluster and --initial-advertise-peer-urls of the cluster"
            );
            member.record_failure(&cause);
            return Err(Status::unavailable(cause));
        }
        let cluster_id = header.cluster_id;
        let known_id = *self.cluster_id.lock().unwrap();
        let is_adopted = match known_id {
            Some(known_id) if known_id == cluster_id => {
                if !member.is_verified.load(Ordering::Relaxed) {
                    self.has_majority(member, cluster_id, &[]);
                }
                false
            }
            Some(_) => {
                self.has_majority(member, cluster_id, &[])
                    && self.has_fleet_key(member, cluster_id).await
            }
            None => {
                self.has_majority(member, cluster_id, &[])
                    || self.has_listed_majority(member, cluster_id).await
            }
        };
        let mut expected_id = self.cluster_id.lock().unwrap();
        if is_adopted && *expected_id == known_id {
            *expected_id = Some(cluster_id);
            self.verifications.iter().for_each(|it| it.store(false, Ordering::Relaxed));
        }
        member.is_verified.store(*expected_id == Some(cluster_id), Ordering::Relaxed);
        let cause = match *expected_id {
            Some(expected_id) if expected_id == cluster_id => return Ok(()),
            Some(expected_id) => format!(
                "belongs to etcd cluster {cluster_id:x}, expected {expected_id:x}; if that one is gone \
                 for good, run `understudy cluster adopt-etcd`"
            ),
            None => format!(
                "belongs to etcd cluster {cluster_id:x}, which is not known to have more than half \
                 of the endpoints"
            ),
        };
        member.record_failure(&cause);
        Err(Status::unavailable(cause))
    }

    async fn has_fleet_key(&self, member: &Member, cluster_id: u64) -> bool {
        let Some(key) = self.fleet_key.clone() else { return false };
        let response = member.send_request(RangeRequest::create_check(key)).await;
        response
            .is_ok_and(|response| response.header.cluster_id == cluster_id && response.count > 0)
    }

    /// The list of members gives a majority even if only one of them can be reached.
    async fn has_listed_majority(&self, member: &Member, cluster_id: u64) -> bool {
        let Ok(list) = member.send_request(MemberListRequest {}).await else { return false };
        let urls: Vec<_> = list.members.into_iter().flat_map(|it| it.client_urls).collect();
        list.header.cluster_id == cluster_id && self.has_majority(member, cluster_id, &urls)
    }

    /// Records that `member` belongs to `cluster_id`, which has `client_urls`. Returns whether more than half
    /// of the endpoints belong to that cluster.
    fn has_majority(&self, member: &Member, cluster_id: u64, client_urls: &[String]) -> bool {
        let mut endpoints = self.endpoints.lock().unwrap();
        for (url, known_id) in endpoints.iter_mut() {
            let is_listed = client_urls.iter().any(|listed| listed == url.trim_end_matches('/'));
            if *url == member.url || (is_listed && known_id.is_none()) {
                *known_id = Some(cluster_id);
            }
        }
        let endpoint_count = endpoints.iter().filter(|(_, id)| *id == Some(cluster_id)).count();
        2 * endpoint_count > endpoints.len()
    }
}

/// Returns the URLs of two of `members` that answer for different clusters, if there are such.
pub(crate) async fn find_cluster_mismatch(members: &[Member]) -> Option<[&str; 2]> {
    let requests =
        members.iter().map(|it| timeout(CALL_TIMEOUT, it.send_request(MemberListRequest {})));
    let mut answers = (members.iter().zip(join_all(requests).await))
        .filter_map(|(member, result)| Some((&member.url, result.ok()?.ok()?.header.cluster_id)));
    let (first_url, first_id) = answers.next()?;
    let (other_url, _) = answers.find(|(_, cluster_id)| *cluster_id != first_id)?;
    Some([first_url, other_url])
}

/// Returns the URL of one of `members` that its cluster lists for peers and not for clients. etcd 3.4 answers
/// clients there without TLS, so a successful request does not show the mistake.
pub(crate) async fn find_peer_url(members: &[Member]) -> Option<&str> {
    let requests =
        members.iter().map(|it| timeout(CALL_TIMEOUT, it.send_request(MemberListRequest {})));
    let lists = join_all(requests).await.into_iter().flatten().flatten();
    let entries: Vec<_> = lists.flat_map(|list| list.members).collect();
    members.iter().map(|member| member.url.as_str()).find(|url| {
        let is_listed = |urls: &[String]| urls.iter().any(|it| it == url.trim_end_matches('/'));
        entries.iter().any(|entry| is_listed(&entry.peer_urls) && !is_listed(&entry.client_urls))
    })
}
