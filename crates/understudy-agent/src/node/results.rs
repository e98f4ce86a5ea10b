//! What the replicas on this host know of the output, the recording and the written files of their matches.

use understudy_core::replica::Role;
use understudy_protocol::ids::{Epoch, MatchId};
use understudy_protocol::records::MatchRecord;

use super::Node;
use crate::mailbox::{SlotView, collect_from_replicas};
use crate::results::LocalResults;

/// How much a member has given to the store.
pub(crate) struct MemberStreams {
    pub id: MatchId,
    pub is_primary: bool,
    /// The committed length of each stream.
    pub lengths: [u64; 2],
}

impl Node {
    /// Returns the output, the recordings and the written files on this host.
    pub(crate) fn get_results(&self) -> &LocalResults {
        &self.host.results
    }

    pub(crate) async fn list_members(&self) -> Vec<MemberStreams> {
        let describe_member = |SlotView { replica, .. }: &SlotView<'_>| {
            (replica.get_role() != Role::Learner).then(|| MemberStreams {
                id: replica.get_descriptor().id,
                is_primary: replica.get_role() == Role::Primary,
                lengths: replica.get_prerequisites().artifact_lengths,
            })
        };
        let members = collect_from_replicas(&self.host.mailboxes, describe_member).await;
        members.into_iter().flatten().collect()
    }

    /// Returns whether this host has a member of the match `id`, and its epoch with the result of
    /// [`understudy_core::replica::Replica::find_released_lengths`].
    pub(crate) async fn inspect_member(&self, id: MatchId) -> (bool, Option<(Epoch, [u64; 2])>) {
        let search = self.host.get_mailbox(id).visit_replicas(Some(id), |slots| {
            let member = slots.map(|slot| slot.replica).find(|it| it.get_role() != Role::Learner);
            let output =
                member.as_ref().and_then(|it| Some((it.get_epoch(), it.find_released_lengths()?)));
            (member.is_some(), output)
        });
        search.await
    }

    /// Returns the latest record that a replica of the match `id` on this host knows.
    pub(crate) async fn read_record(&self, id: MatchId) -> Option<MatchRecord> {
        let search = self.host.get_mailbox(id).visit_replicas(Some(id), |slots| {
            let replicas = slots.map(|slot| slot.replica);
            replicas
                .max_by_key(|it| (it.get_epoch(), it.get_known_revision()))?
                .get_record()
                .cloned()
        });
        search.await
    }
}
