//! Reads of match records, and the writes that no member of a match is left to make.

use std::time::Instant;

use futures_util::future::try_join_all;
use understudy_arbiter::{MemberAgents, UnverifiedMatch, Versioned};
use understudy_matchmaking::Lifecycle;
use understudy_operator::api::{ErrorCode, MatchInfo, MatchQuery, MatchState};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{MatchDescriptor, MatchOutcome, MatchRecord, MatchStatus};
use understudy_results::list_holders;

use super::ApiState;
use super::error::{ApiResult, RequestError};
use super::expired_matches::is_expiry_logged;
use super::host_table::{AgentCondition, HostTable};
use super::state_changes::describe_members;
use super::summary::{can_continue, derive_state, find_best_condition, summarize_match};
use crate::clock::read_wall_time;
use crate::match_removal::{delete_match, delete_status};

/// The records of one match.
#[derive(Clone)]
pub(super) struct StoredMatch {
    pub(super) record: Versioned<MatchRecord>,
    pub(super) status: Option<MatchStatus>,
    /// Only a listing reads it.
    pub(super) lifecycle: Option<Box<Lifecycle>>,
}

impl StoredMatch {
    /// Discards a `status` that an earlier match with the same name left behind.
    pub(super) fn new(
        record: Versioned<MatchRecord>,
        status: Option<Versioned<MatchStatus>>,
    ) -> Self {
        let id = record.value.descriptor.id;
        let status = status.map(|it| it.value).filter(|status| status.id == id);
        Self { record, status, lifecycle: None }
    }
}

/// A match and the hosts that it names.
#[derive(Clone)]
pub(super) struct MatchView {
    pub(super) stored: StoredMatch,
    pub(super) hosts: HostTable,
}

impl MatchView {
    pub(super) fn get_record(&self) -> &MatchRecord {
        &self.stored.record.value
    }

    pub(super) fn get_state(&self) -> MatchState {
        derive_state(self.get_record(), &self.hosts)
    }

    pub(super) fn summarize_match(&self) -> MatchInfo {
        summarize_match(self.get_record(), self.stored.status.as_ref(), &self.hosts)
    }

    /// Returns the query that keeps a request from reaching a later match with the same name.
    pub(super) fn create_query(&self) -> MatchQuery {
        MatchQuery { id: Some(self.get_record().descriptor.id.to_string()) }
    }

    /// Fails if the match has ended or is lost.
    pub(super) fn require_running(&self) -> ApiResult<()> {
        let name = &self.get_record().descriptor.name;
        let message = match self.get_state() {
            MatchState::Starting
            | MatchState::Protected
            | MatchState::Recovering
            | MatchState::Unverified => return Ok(()),
            MatchState::Ended => format!("match {name} has ended"),
            MatchState::Lost => format!("match {name} is lost"),
        };
        Err(RequestError::new(ErrorCode::Conflict, message))
    }
}

impl ApiState {
    /// Returns the match `name`. It is an error if there is none, or if it has not `expected_id`.
    pub(super) async fn read_match(
        &self,
        name: &str,
        expected_id: Option<&str>,
    ) -> ApiResult<MatchView> {
        let has_expected_id = |view: &MatchView| {
            expected_id.is_none_or(|id| id == view.get_record().descriptor.id.to_string())
        };
        let id = expected_id.and_then(|id| u64::from_str_radix(id, 16).ok()).map(MatchId);
        if let Some(view) = self.find_match_with_id(name, id).await?.filter(has_expected_id) {
            return Ok(view);
        }
        let is_removed = match id {
            Some(id) => self.arbiter.is_removal_proven(id).await?,
            None => !self.arbiter.may_lack_records(),
        };
        let mut message = format!("match {name} does not exist");
        if !is_removed {
            message += ", or the arbiter has lost its record and none of its hosts has restored it";
        }
        Err(RequestError::new(ErrorCode::NotFound, message))
    }

    /// Returns the current state of the match of `view`.
    pub(super) async fn reread_match(&self, view: &MatchView) -> ApiResult<MatchView> {
        let MatchDescriptor { id, name, arbiter_shard, .. } = &view.get_record().descriptor;
        let (record, status) = tokio::try_join!(
            self.arbiter.get_record_from_shard::<MatchRecord>(*arbiter_shard, name),
            self.arbiter.get_record(name)
        )?;
        let record = record.filter(|it| it.value.descriptor.id == *id && !it.value.is_unverified);
        self.resolve_match(name, *id, record.map(|it| StoredMatch::new(it, status))).await
    }

    /// Like [`Self::read_match`] for a caller that may have read the verified record of the match `id` from its shard.
    pub(super) async fn resolve_match(
        &self,
        name: &str,
        id: MatchId,
        stored: Option<StoredMatch>,
    ) -> ApiResult<MatchView> {
        if let Some(stored) = stored
            && let Some(view) = self.create_view(stored).await?
            && view.get_record().descriptor.id == id
        {
            return Ok(view);
        }
        self.read_match(name, Some(&id.to_string())).await
    }

    /// Returns the match `name`. It fails while the recovery from a data loss may still change the answer.
    pub(super) async fn find_match(&self, name: &str) -> ApiResult<Option<MatchView>> {
        self.find_match_with_id(name, None).await
    }

    /// Like [`Self::find_match`] for a caller that only needs the right answer about the match `id`.
    async fn find_match_with_id(
        &self,
        name: &str,
        id: Option<MatchId>,
    ) -> ApiResult<Option<MatchView>> {
        let (arbiter, read_at) = (&self.arbiter, Instant::now());
        let read_records =
            || async { tokio::try_join!(arbiter.get_record(name), arbiter.get_record(name)) };
        let (mut record, mut status) = read_records().await?;
        if !self.is_final_answer(record.as_ref(), id, read_at).await? {
            let read_at = arbiter.start_complete_read().await?;
            (record, status) = read_records().await?;
            arbiter.require_complete_records(read_at)?;
        }
        let Some(record) = record else { return Ok(None) };
        self.create_view(StoredMatch::new(record, status)).await
    }

    /// Adds the hosts to `stored`, and settles it. The result is `None` if that deletes the match.
    async fn create_view(&self, stored: StoredMatch) -> ApiResult<Option<MatchView>> {
        let record = &stored.record.value;
        let hosts = self.read_match_hosts(record, stored.status.as_ref()).await?;
        if record.end.is_none() && derive_state(record, &hosts) == MatchState::Lost {
            // Its hosts may not have registered again yet.
            self.arbiter.require_fleet_records()?;
        }
        let stored = self.settle_orphan(stored, &hosts).await?;
        Ok(stored.map(|stored| MatchView { stored, hosts }))
    }

    /// Returns whether no restoration can replace `record`, which a read that began at `read_at` has found.
    /// Until its shard is complete, an ended or unverified record may be that of an earlier match of the name,
    /// and an unverified one may have an end.
    async fn is_final_answer(
        &self,
        record: Option<&Versioned<MatchRecord>>,
        id: Option<MatchId>,
        read_at: Instant,
    ) -> ApiResult<bool> {
        let arbiter = &self.arbiter;
        Ok(match (record, id) {
            _ if arbiter.require_complete_records(read_at).is_ok() => true,
            (Some(it), _) if arbiter.was_shard_complete(it.revision, read_at) => true,
            (Some(it), Some(id)) if it.value.descriptor.id == id => !it.value.is_unverified,
            (Some(it), None) => it.value.is_active(),
            (_, Some(id)) => arbiter.is_removal_proven(id).await?,
            (None, None) => false,
        })
    }

    /// Returns whether a write may be due that only a member would otherwise make, and none can.
    pub(super) fn needs_settlement(
        &self,
        stored: &Versioned<MatchRecord>,
        hosts: &HostTable,
    ) -> bool {
        let record = &stored.value;
        match &record.end {
            None if record.is_unverified => {
                self.is_old_enough_to_expire(record)
                    || self.judge_unverified_match(stored, hosts).is_some()
            }
            None => {
                !can_continue(record, hosts, AgentCondition::Expired)
                    || (derive_state(record, hosts) == MatchState::Lost
                        && self.is_old_enough_to_expire(record))
            }
            Some(end) => {
                let holders = list_holders(record).filter_map(|name| hosts.0.get(name));
                let holders = holders.map(|host| &host.record.value);
                // The holders may have deleted their results among the lost writes.
                (find_best_condition(record, hosts) >= AgentCondition::Expired
                    || end.outcome == MatchOutcome::Lost
                    || self.arbiter.predates_data_loss(stored.revision))
                    && self.expiry.is_past_retention(record, holders)
            }
        }
    }

    fn is_old_enough_to_expire(&self, record: &MatchRecord) -> bool {
        read_wall_time() - record.descriptor.created_at >= self.expiry.get_retention(record, [])
    }

    /// Returns whether one of `hosts` shows that the match of `record`, which has no end, has ended and expired among
    /// the lost writes of the arbiter.
    async fn has_logged_expiry(&self, record: &MatchRecord, hosts: &HostTable) -> bool {
        let live_hosts = hosts.0.values().filter(|entry| entry.condition == AgentCondition::Live);
        let live_hosts = Vec::from_iter(live_hosts.map(|entry| &entry.record.value));
        self.is_old_enough_to_expire(record)
            && is_expiry_logged(&self.transport, live_hosts, record).await
    }

    /// Deletes the match of `record` if [`Self::has_logged_expiry`] holds, and returns whether it does.
    async fn remove_if_expired(&self, record: &MatchRecord, hosts: &HostTable) -> ApiResult<bool> {
        let is_expired = self.has_logged_expiry(record, hosts).await;
        if is_expired {
            delete_status(&self.arbiter, record.descriptor.id, &record.descriptor.name).await?;
            let retention = self.expiry.get_retention(record, []);
            self.arbiter.repeat_removal(&record.descriptor, retention).await?;
        }
        Ok(is_expired)
    }

    fn judge_unverified_match(
        &self,
        stored: &Versioned<MatchRecord>,
        hosts: &HostTable,
    ) -> Option<UnverifiedMatch> {
        let agents = match find_best_condition(&stored.value, hosts) {
            AgentCondition::Live => MemberAgents::Running,
            AgentCondition::Silent | AgentCondition::Expired => MemberAgents::Absent,
            AgentCondition::Replaced => MemberAgents::Replaced,
        };
        self.arbiter.judge_unverified_match(
            stored,
            agents,
            self.expiry.get_retention(&stored.value, []),
        )
    }

    /// Records the loss of a match that no remaining member can continue, or deletes such a match
    /// after its retention time. Returns what is stored afterwards.
    pub(super) async fn settle_orphan(
        &self,
        stored: StoredMatch,
        hosts: &HostTable,
    ) -> ApiResult<Option<StoredMatch>> {
        let record = &stored.record.value;
        // etcd refuses the write under that alarm, which must not fail the read that has caused it.
        if !self.needs_settlement(&stored.record, hosts) || self.arbiter.has_space_alarm() {
            return Ok(Some(stored));
        }
        if record.end.is_some() {
            // `hosts` may lack the holders that are no members.
            let is_deleted = self.expiry.has_expired(&self.arbiter, record).await?
                && self.delete_match(&stored.record).await?;
            return Ok((!is_deleted).then_some(stored));
        }
        let MatchDescriptor { id, name, .. } = &record.descriptor;
        let member_entries = record.list_members().filter_map(|it| hosts.0.get(&it.host.name));
        let member_hosts: HostTable = member_entries.cloned().collect();
        if self.remove_if_expired(record, &member_hosts).await? {
            return Ok(None);
        }
        match self.judge_unverified_match(&stored.record, hosts) {
            None if record.is_unverified
                || can_continue(record, hosts, AgentCondition::Expired) =>
            {
                return Ok(Some(stored));
            }
            None | Some(UnverifiedMatch::Lost) => {}
            Some(UnverifiedMatch::Expired) => {
                delete_status(&self.arbiter, *id, name).await?;
                let delete =
                    self.arbiter.delete_record::<MatchRecord>(name, Some(stored.record.revision));
                return Ok((!delete.await?).then_some(stored));
            }
        }
        let replaced_hosts = (record.list_members().map(|member| &member.host))
            .filter(|host| hosts.get_condition(host) == AgentCondition::Replaced);
        let checks = Vec::from_iter(replaced_hosts.map(|it| self.arbiter.is_agent_replaced(it)));
        if try_join_all(checks).await?.contains(&false) {
            return Ok(Some(stored));
        }
        // The match or its results may have moved among the lost writes. After a restart of all agents, nobody may know
        // of that loss.
        if self.is_old_enough_to_expire(record)
            && (record.is_unverified
                || member_hosts.0.values().all(|it| it.condition != AgentCondition::Live))
            && self.remove_if_expired(record, &self.read_all_hosts().await?).await?
        {
            return Ok(None);
        }
        let current = self.record_loss(&stored.record, hosts).await?;
        let status = stored.status.filter(|status| {
            current.as_ref().is_some_and(|current| current.value.descriptor.id == status.id)
        });
        Ok(current.map(|record| StoredMatch { record, status, lifecycle: stored.lifecycle }))
    }

    /// Records that the match is lost, unless `record` has changed. Returns what is
    /// stored afterwards.
    pub(super) async fn record_loss(
        &self,
        Versioned { value: record, revision }: &Versioned<MatchRecord>,
        hosts: &HostTable,
    ) -> ApiResult<Option<Versioned<MatchRecord>>> {
        let reason = describe_members(record, hosts, true);
        let lost = record.create_loss(reason.clone(), read_wall_time());
        let name = &record.descriptor.name;
        let current = self.arbiter.compare_and_swap(name, *revision, &lost).await?;
        if current.as_ref().is_some_and(|current| current.value == lost) {
            tracing::error!(name, id = %record.descriptor.id, reason, "the match is lost");
            self.metrics.record_match_end(&MatchOutcome::Lost);
            self.expiry.observe_end(record.descriptor.id);
            self.node.get_host().announce_end(&record.descriptor, true);
        }
        Ok(current)
    }

    /// Deletes `record` and its status, unless it has changed. Returns whether it is absent.
    pub(super) async fn delete_match(&self, record: &Versioned<MatchRecord>) -> ApiResult<bool> {
        let retention = self.expiry.get_retention(&record.value, []);
        Ok(delete_match(&self.arbiter, self.get_store(), record, retention).await?)
    }
}
