//! The number of members up to which the primaries of this host add copies, and why a match has fewer
//! than it aims for.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::{HostSummary, find_refusal_reason};
use understudy_operator::api::ShortageCause;
use understudy_protocol::compatibility::is_previous_release;
use understudy_protocol::records::{HostRecord, MAX_MEMBER_COUNT};

use crate::membership::Membership;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

/// Returns whether one of `hosts` runs an agent that cannot read a record with more than two members.
/// See journal/match-record-format.md.
fn has_previous_release(hosts: &[HostSummary]) -> bool {
    hosts.iter().any(|host| {
        host.health != PeerHealth::Failed && is_previous_release(&host.record.compatibility_class)
    })
}

/// Returns whether one of `hosts` could take a copy of a match that has a member on `member_host`, and all on
/// `member_names`.
pub(crate) fn has_free_host(
    member_host: &HostRecord,
    member_names: &[String],
    hosts: &[HostSummary],
) -> bool {
    hosts.iter().any(|host| {
        host.health != PeerHealth::Failed
            && !member_names.contains(&host.record.identity.name)
            && find_refusal_reason(member_host, &host.record, host.load).is_none()
    })
}

/// Returns why a match that has a member on `member_host`, and all on `member_names`, has no further one.
pub(crate) fn find_shortage_cause(
    member_host: &HostRecord,
    member_names: &[String],
    hosts: &[HostSummary],
) -> ShortageCause {
    if member_names.len() >= 2
        && !is_previous_release(&member_host.compatibility_class)
        && has_previous_release(hosts)
    {
        ShortageCause::PreviousRelease
    } else if has_free_host(member_host, member_names, hosts) {
        ShortageCause::Pending
    } else {
        ShortageCause::NoHost
    }
}

/// Shards read it without a lock.
pub(crate) struct MemberLimit {
    configured_count: usize,
    current_count: AtomicUsize,
}

impl MemberLimit {
    pub fn new(allows_second_spares: bool, hosts: &[HostSummary]) -> Self {
        let configured_count = MAX_MEMBER_COUNT - usize::from(!allows_second_spares);
        let limit = Self { configured_count, current_count: AtomicUsize::new(configured_count) };
        limit.update_count(hosts);
        limit
    }

    /// Returns the limit that the setting `second_spares` gives.
    pub fn get_configured_count(&self) -> usize {
        self.configured_count
    }

    pub fn get_count(&self) -> usize {
        self.current_count.load(Ordering::Relaxed)
    }

    /// Returns the previous count and the new one.
    fn update_count(&self, hosts: &[HostSummary]) -> (usize, usize) {
        let count = if has_previous_release(hosts) { 2 } else { self.configured_count };
        (self.current_count.swap(count, Ordering::Relaxed), count)
    }

    /// Keeps the limit current for the hosts of `membership`. It never returns.
    pub async fn run_updates(&self, membership: &Membership) {
        loop {
            tokio::time::sleep(UPDATE_INTERVAL).await;
            let (previous_count, count) = self.update_count(&membership.list_hosts());
            if count != previous_count {
                tracing::info!(
                    previous_count,
                    count,
                    "the limit on the members of a match has changed"
                );
            }
        }
    }
}
