//! What the members on this host contribute after the arbiter has lost data.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use understudy_core::replica::{Replica, Role};
use understudy_protocol::ids::{MatchId, Revision};
use understudy_protocol::records::MatchRecord;

use super::Node;
use crate::mailbox::{SlotView, collect_from_replicas};

/// The time between the reads of the replicas of a host.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(2);

/// The time that the primaries get to restore their records, for each member on this host. A follower that has
/// learned the restored record from its primary neither reads nor offers it.
const FOLLOWER_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);
const MAX_FOLLOWER_DELAY: Duration = Duration::from_secs(3);

const MAX_CONCURRENT_POINTER_COUNT: usize = 256;

/// The latest record that a member knows.
pub(crate) struct MemberRecord {
    pub record: MatchRecord,
    /// Its revision, unless the arbiter has lost it.
    pub revision: Option<Revision>,
    is_responsible: bool,
}

/// Returns whether `replica` is the primary, or may have to replace that.
fn is_responsible(replica: &Replica) -> bool {
    replica.get_role() == Role::Primary || !replica.is_protected()
}

/// The members that read their records in one pass.
#[derive(Clone, Copy)]
struct MemberSelection {
    loss_revision: Revision,
    has_followers: bool,
}

impl MemberSelection {
    fn includes_member(self, known_revision: Revision, is_responsible: bool) -> bool {
        known_revision <= self.loss_revision && (is_responsible || self.has_followers)
    }
}

async fn verify_in_order<V: Future<Output = ()>>(
    loss_revision: Revision,
    verify_members: impl Fn(MemberSelection) -> V,
    member_count: impl Future<Output = usize>,
) {
    verify_members(MemberSelection { loss_revision, has_followers: false }).await;
    let delay = FOLLOWER_DELAY_PER_MEMBER * member_count.await as u32;
    tokio::time::sleep(delay.min(MAX_FOLLOWER_DELAY)).await;
    verify_members(MemberSelection { loss_revision, has_followers: true }).await;
}

impl Node {
    /// Returns the records of the members on this host whose matches have been stored.
    pub(crate) async fn list_member_records(&self) -> Vec<MemberRecord> {
        self.list_changed_member_records(Arc::default()).await.0
    }

    /// Like [`Self::list_member_records`] without the records whose revision is in `known_revisions`. It also
    /// returns the matches of those.
    pub(crate) async fn list_changed_member_records(
        &self,
        known_revisions: Arc<HashMap<MatchId, Revision>>,
    ) -> (Vec<MemberRecord>, HashSet<MatchId>) {
        let describe_member = move |SlotView { replica, .. }: &SlotView<'_>| {
            let record = replica.get_record().filter(|_| replica.get_role() != Role::Learner)?;
            if known_revisions.get(&record.descriptor.id) == Some(&replica.get_known_revision()) {
                return Some(Err(record.descriptor.id));
            }
            let is_responsible = is_responsible(replica);
            let revision = (!replica.is_record_lost()).then(|| replica.get_known_revision());
            Some(Ok(MemberRecord { record: record.clone(), revision, is_responsible }))
        };
        let members = collect_from_replicas(&self.host.mailboxes, describe_member).await;
        let (mut changed_records, mut unchanged_ids) = (Vec::new(), HashSet::new());
        for member in members.into_iter().flatten() {
            match member {
                Ok(record) => changed_records.push(record),
                Err(id) => _ = unchanged_ids.insert(id),
            }
        }
        (changed_records, unchanged_ids)
    }

    /// Makes each replica of a shard read its record and restore it, unless it knows a revision after
    /// `loss_revision`. The followers of a working primary are last.
    pub(crate) async fn verify_shard_records(&self, shard_index: u8, loss_revision: Revision) {
        let verify_members = |selection: MemberSelection| {
            let is_selected = move |it: &Replica| {
                it.get_descriptor().arbiter_shard == shard_index
                    && selection.includes_member(it.get_known_revision(), is_responsible(it))
            };
            self.verify_records(is_selected, VERIFICATION_INTERVAL)
        };
        let member_count = async { self.list_member_records().await.len() };
        verify_in_order(loss_revision, verify_members, member_count).await;
    }

    /// Makes shard 0 point to the running matches of other shards, so that players find them at once. The scan
    /// of each shard makes up for a failure.
    pub(crate) async fn restore_member_pointers(&self) {
        let mut members = self.list_member_records().await;
        members.retain(|it| it.is_responsible && it.record.descriptor.arbiter_shard != 0);
        let restorations = Vec::from_iter(members.iter().map(|it| async {
            let descriptor = &it.record.descriptor;
            _ = self.host.arbiter.restore_pointer(descriptor.arbiter_shard, &descriptor.name).await;
        }));
        stream::iter(restorations).buffer_unordered(MAX_CONCURRENT_POINTER_COUNT).count().await;
        // A primary can store its status only once the pointer to its record exists.
        let is_selected =
            |it: &Replica| it.get_role() == Role::Primary && it.get_descriptor().arbiter_shard != 0;
        self.verify_records(is_selected, VERIFICATION_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_follower_reads_after_the_primaries_and_only_if_it_has_not_learned_the_record() {
        // The name, whether it is responsible, and the seconds until it knows a revision after the loss.
        let members = [("primary", true, 1), ("informed", false, 2), ("uninformed", false, 1_000)];
        let (started_at, reads) = (Instant::now(), RefCell::new(Vec::new()));
        let verify_members = |selection: MemberSelection| {
            let seconds = started_at.elapsed().as_secs();
            for (name, is_responsible, restoration_seconds) in members {
                let revision = Revision(if seconds < restoration_seconds { 7 } else { 8 });
                if selection.includes_member(revision, is_responsible) {
                    reads.borrow_mut().push((name, seconds));
                }
            }
            async {}
        };
        verify_in_order(Revision(7), verify_members, async { 600 }).await;
        assert_eq!(reads.into_inner(), [("primary", 0), ("uninformed", 3)]);
    }
}
