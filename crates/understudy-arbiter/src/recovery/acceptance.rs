//! Decides the matches whose records no primary has confirmed after a data loss.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord, Member};
use understudy_protocol::time::WallTime;

use super::{read_reports, read_roster};
use crate::client::{Arbiter, Versioned};
use crate::error::ArbiterError;
use crate::shards::split_revision;
use crate::store::{Call, Queue};

const NO_MEMBER_REASON: &str =
    "the arbiter has lost data, and no member has reported the match since";
const REPLACED_MEMBER_REASON: &str =
    "the arbiter has lost data, and the remaining members may have been replaced";

/// The best condition among the agents of the members of a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemberAgents {
    /// One runs.
    Running,
    /// One may return.
    Absent,
    /// None returns.
    Replaced,
}

/// What a completed recovery shows about an unverified match.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnverifiedMatch {
    /// It has ended and expired among the lost writes. Its record is deleted without a tombstone, so a replica
    /// that exists after all can still offer it.
    Expired,
    /// No replica of it exists.
    Lost,
}

/// What an operator has chosen for a match whose remaining members may have been replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UncertainMatchPolicy {
    /// It stays unverified.
    Keep,
    /// It continues, although it may go back.
    Continue,
    /// It is recorded as lost.
    Lose,
}

/// The result of [`Arbiter::accept_unverified_record`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Acceptance {
    /// The match has this verified record.
    Continues(Box<MatchRecord>),
    /// The match has ended, is lost or is deleted.
    Over,
    /// The record is unchanged, since a later one may have run on the dead hosts.
    Uncertain {
        /// Whether a remaining member had the arbiter for as long as any host that has reported.
        was_connected: bool,
    },
}

impl Arbiter {
    /// Returns what has become of the match of `stored`, if that is unverified and a recovery in which
    /// all hosts have reported shows it. `retention` is that of its results.
    pub fn judge_unverified_match(
        &self,
        stored: &Versioned<MatchRecord>,
        agents: MemberAgents,
        retention: Duration,
    ) -> Option<UnverifiedMatch> {
        if !stored.value.is_unverified {
            return None;
        }
        let is_reported = !self.predates_data_loss(stored.revision);
        let age = WallTime::from(SystemTime::now()) - stored.value.descriptor.created_at;
        match agents {
            _ if self.count_unreported_hosts(stored.revision) != Some(0) => None,
            MemberAgents::Running if !is_reported && age >= retention => {
                Some(UnverifiedMatch::Expired)
            }
            MemberAgents::Replaced => Some(UnverifiedMatch::Lost),
            _ => None,
        }
    }

    /// Lets the unverified record `stored` continue in a new generation if a host has offered it since the data
    /// loss and one of its agents remains, and otherwise records that the match is lost.
    pub async fn accept_unverified_record(
        &self,
        mut stored: Versioned<MatchRecord>,
        policy: UncertainMatchPolicy,
    ) -> Result<Acceptance, ArbiterError> {
        let id = stored.value.descriptor.id;
        while stored.value.is_unverified {
            self.start_complete_read().await?;
            let (record, name) = (&stored.value, &stored.value.descriptor.name);
            let mut member_agents = Vec::new();
            for member in record.list_members() {
                member_agents.push((self.read_member_agent(member).await?, member));
            }
            let agents = member_agents.iter().map(|it| it.0).min().expect("a match has a primary");
            let primary_host = self.get_record::<HostRecord>(&record.primary.host.name).await?;
            let retention =
                (primary_host.map(|host| host.value.retention_seconds).filter(|it| *it > 0))
                    .map_or(Duration::MAX, Duration::from_secs);
            if self.judge_unverified_match(&stored, agents, retention)
                == Some(UnverifiedMatch::Expired)
                && self.delete_record::<MatchRecord>(name, Some(stored.revision)).await?
            {
                return Ok(Acceptance::Over);
            }
            member_agents.retain(|(agent, _)| *agent == MemberAgents::Running);
            let running_members = Vec::from_iter(member_agents.into_iter().map(|it| it.1));
            let loss_reason = match policy {
                _ if self.predates_data_loss(stored.revision)
                    || agents == MemberAgents::Replaced =>
                {
                    Some(NO_MEMBER_REASON)
                }
                UncertainMatchPolicy::Continue => None,
                _ => match (self.find_uncertainty(&stored, &running_members).await?, policy) {
                    (None, _) => None,
                    (Some(_), UncertainMatchPolicy::Lose) => Some(REPLACED_MEMBER_REASON),
                    (Some(was_connected), _) => return Ok(Acceptance::Uncertain { was_connected }),
                },
            };
            let decision = match loss_reason {
                Some(reason) => record.create_loss(reason.into(), SystemTime::now().into()),
                None => record.create_acceptance().ok_or_else(|| {
                    ArbiterError::InvalidRequest(format!(
                        "match {name} is at epoch {}, which no generation follows",
                        record.epoch
                    ))
                })?,
            };
            let current = self.compare_and_swap(name, stored.revision, &decision).await?;
            match current.filter(|current| current.value.descriptor.id == id) {
                Some(current) => stored = current,
                None => return Ok(Acceptance::Over),
            }
        }
        Ok(match stored.value.end {
            None => Acceptance::Continues(Box::new(stored.value)),
            Some(_) => Acceptance::Over,
        })
    }

    async fn read_member_agent(
        &self,
        Member { host, .. }: &Member,
    ) -> Result<MemberAgents, ArbiterError> {
        let liveness = self.get_record::<HostLiveness>(&host.name).await?;
        Ok(match liveness {
            Some(liveness) if liveness.value.agent == host.agent => MemberAgents::Running,
            _ if self.is_agent_replaced(host).await? => MemberAgents::Replaced,
            _ => MemberAgents::Absent,
        })
    }

    /// Returns `None` if no record of the match has followed the offer `stored`, and otherwise the field of
    /// [`Acceptance::Uncertain`].
    ///
    /// A later record has two members, so one of them has offered it unless two hosts may have forgotten it. Answers
    /// of the arbiter prove nothing then: it may have served the dead hosts for longer than all others.
    async fn find_uncertainty(
        &self,
        stored: &Versioned<MatchRecord>,
        running_members: &[&Member],
    ) -> Result<Option<bool>, ArbiterError> {
        let shard_index = stored.value.descriptor.arbiter_shard;
        let store = self.shards.get_store(Call::new(Queue::Reads), shard_index).await?;
        let (reports, (roster, _)) = tokio::try_join!(read_reports(&store), read_roster(&store))?;
        let running_names = running_members.iter().map(|member| &member.host.name);
        // Earlier releases give no evidence, and trust each member.
        if running_names.clone().any(|name| roster.unreporting_names.contains(name)) {
            return Ok(None);
        }
        // A record from before an earlier loss was already unverified while the lost content answered. Those answers
        // are no evidence, and the hosts that were removed in that content are in no roster.
        let offered_revision = split_revision(stored.value.offered_revision).1;
        let member_reports = running_names
            .filter_map(|name| reports.get(name))
            .filter(|report| report.earlier_loss_revision.is_none_or(|it| offered_revision > it));
        // A replaced member reads its record once it stops hearing the others, so a later record is not much older.
        let contacts = member_reports.filter_map(|report| report.contact);
        let Some(member_contact) = contacts.max_by_key(|it| it.last_revision) else {
            return Ok(Some(false));
        };
        let removed_names = self
            .list_removed_hosts(|_, removal| removal.revision >= member_contact.root_revision)
            .await?;
        let member_names = stored.value.list_members().map(|member| &member.host.name);
        // An agent that has started since may have an empty disk, or its predecessor may not have saved the record.
        let may_have_forgotten = |name: &&String| {
            let contact = reports.get(*name).and_then(|report| report.contact);
            contact
                .is_none_or(|it| it != member_contact && !it.begins_before_end_of(&member_contact))
        };
        let names = roster.names.iter().chain(member_names).chain(&removed_names);
        if BTreeSet::from_iter(names.filter(may_have_forgotten)).len() <= 1 {
            return Ok(None);
        }
        let mut contacts = reports.values().filter_map(|report| report.contact);
        Ok(Some(!contacts.any(|it| it.outlasts_contact(&member_contact))))
    }
}
