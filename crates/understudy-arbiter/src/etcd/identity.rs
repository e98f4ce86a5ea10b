//! Keeps a client to one etcd cluster. The address of a retired member may pass to another cluster, whose
//! answers would report every record as absent.

use std::sync::atomic::Ordering;
use std::sync::{Mutex, OnceLock};

use futures_util::future::join_all;
use tokio::time::timeout;
use tonic::Status;

use super::member::Member;
use super::messages::{MemberListRequest, Method, RangeRequest, StatusRequest};
use crate::CALL_TIMEOUT;

/// The cluster to which more than half of the endpoints belong. Once it is known, it never changes.
pub(super) struct ClusterIdentity {
    cluster_id: OnceLock<u64>,
    /// Each URL with the cluster that has answered there, or else one that lists it as a client URL.
    endpoints: Mutex<Vec<(String, Option<u64>)>>,
    /// The key that checks read. It has the key prefix, to which a role may limit the client.
    check_key: Vec<u8>,
}

impl ClusterIdentity {
    pub(super) fn new(members: &[Member], check_key: Vec<u8>) -> Self {
        let endpoints = members.iter().map(|member| (member.url.clone(), None)).collect();
        Self { cluster_id: OnceLock::new(), endpoints: Mutex::new(endpoints), check_key }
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
            let response = member.send_request(self.create_check()).await?;
            self.verify_member(member, response.header.cluster_id).await?;
        }
        let response = member.send_request(request).await?;
        self.verify_member(member, M::get_header(&response).cluster_id).await?;
        Ok(response)
    }

    async fn verify_member(&self, member: &Member, cluster_id: u64) -> Result<(), Status> {
        // The list of members gives a majority even if only one of them can be reached.
        if self.cluster_id.get().is_none()
            && !self.count_endpoints(member, cluster_id, &[])
            && let Ok(list) = member.send_request(MemberListRequest {}).await
        {
            let urls: Vec<_> = list.members.into_iter().flat_map(|it| it.client_urls).collect();
            self.count_endpoints(member, list.header.cluster_id, &urls);
        }
        let expected_id = self.cluster_id.get().copied();
        member.is_verified.store(expected_id == Some(cluster_id), Ordering::Relaxed);
        let cause = match expected_id {
            Some(expected_id) if expected_id == cluster_id => return Ok(()),
            Some(expected_id) => {
                format!("belongs to etcd cluster {cluster_id:x}, expected {expected_id:x}")
            }
            None => format!(
                "belongs to etcd cluster {cluster_id:x}, which is not known to have more than half \
                 of the endpoints"
            ),
        };
        member.record_failure(&cause);
        Err(Status::unavailable(cause))
    }

    /// Records that `member` belongs to `cluster_id`, which has `client_urls`. Returns whether the
    /// cluster of this client is known afterwards.
    fn count_endpoints(&self, member: &Member, cluster_id: u64, client_urls: &[String]) -> bool {
        let mut endpoints = self.endpoints.lock().unwrap();
        for (url, known_id) in endpoints.iter_mut() {
            let is_listed = client_urls.iter().any(|listed| listed == url.trim_end_matches('/'));
            if *url == member.url || (is_listed && known_id.is_none()) {
                *known_id = Some(cluster_id);
            }
        }
        let endpoint_count = endpoints.iter().filter(|(_, id)| *id == Some(cluster_id)).count();
        if 2 * endpoint_count > endpoints.len() {
            self.cluster_id.get_or_init(|| cluster_id);
        }
        self.cluster_id.get().is_some()
    }
}

/// Returns the URLs of two of `members` that answer for different clusters, if there are such.
pub(crate) async fn find_cluster_mismatch(members: &[Member]) -> Option<[&str; 2]> {
    let requests =
        members.iter().map(|it| timeout(CALL_TIMEOUT, it.send_request(StatusRequest {})));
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
