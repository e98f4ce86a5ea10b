//! For how long the hosts of other replicas have failed. It outlasts the roles and the pauses of a replica, so
//! neither restarts the wait of a vote for them.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, ReplicaId};
use understudy_protocol::records::Member;
use understudy_protocol::time::HostTime;

use super::environment::Environment;
use super::node::Node;
use super::timers::{KEEPALIVE_INTERVAL, QUORUM_TIMEOUT, VOTE_TIMEOUT};
use crate::detector::PeerHealth;

/// No primary has more followers.
const MAX_REPORT_COUNT: usize = 7;

#[derive(Debug, Clone, Copy)]
struct Absence {
    replica: ReplicaId,
    agent: AgentId,
    /// The time for which this replica has had evidence that `agent` has failed, if it has.
    duration: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct Absences {
    sampled_at: HostTime,
    /// The peers, and the recent ones on silent hosts. A former primary may offer those for a vote.
    entries: Vec<Absence>,
    /// The durations that the former primary has just reported, each with the time of its arrival.
    reports: Vec<(ReplicaId, Duration, HostTime)>,
}

impl Absences {
    /// Returns whether the host of `replica` has been failed for as long as a vote waits.
    pub fn is_overdue(&self, replica: ReplicaId) -> bool {
        self.find_duration(replica) >= Some(VOTE_TIMEOUT)
    }

    /// Returns for how long the host of `replica` is known to have been failed, if it is.
    pub fn find_duration(&self, replica: ReplicaId) -> Option<Duration> {
        self.entries.iter().find(|entry| entry.replica == replica)?.duration
    }

    /// Notes the `duration` that the former primary knows for `member`. This replica may have been absent
    /// itself, and adopts it if its own detector agrees soon.
    pub fn record_report(&mut self, now: HostTime, member: &Member, duration: Duration) {
        if !duration.is_zero() && self.reports.len() < MAX_REPORT_COUNT {
            self.reports.push((member.replica, duration.min(VOTE_TIMEOUT), now));
        }
    }
}

impl Node {
    /// Samples the health of the peers, if that is due. A replica that was paused, or that hears no peer, has
    /// no evidence on them, so that interval does not count. For a primary the arbiter suffices: if it were cut off
    /// from running members, the record would soon depose it.
    pub(super) fn sample_absences(&mut self, now: HostTime, environment: &impl Environment) {
        let interval = now - self.state.absences.sampled_at;
        if interval < KEEPALIVE_INTERVAL {
            return;
        }
        let is_alive = |agent| environment.get_health(agent) == PeerHealth::Alive;
        let has_evidence = interval < QUORUM_TIMEOUT
            && (self.list_peers().any(|peer| is_alive(peer.host.agent))
                || (self.get_primary().is_some()
                    && environment.get_host_report().is_arbiter_answering));
        let increment = if has_evidence { interval } else { Duration::ZERO };
        let mut entries = std::mem::take(&mut self.state.absences.entries);
        entries.retain(|entry| {
            self.list_peers().any(|peer| peer.replica == entry.replica)
                || (!is_alive(entry.agent) && entry.duration < Some(2 * VOTE_TIMEOUT))
        });
        for &Member { replica, ref host } in self.list_peers() {
            if entries.iter().all(|entry| entry.replica != replica) {
                entries.push(Absence { replica, agent: host.agent, duration: None });
            }
        }
        let mut reports = std::mem::take(&mut self.state.absences.reports);
        reports.retain(|(.., received_at)| now - *received_at < QUORUM_TIMEOUT);
        for entry in &mut entries {
            let own = entry.duration.map_or(Duration::ZERO, |duration| duration + increment);
            let reported = reports.iter().filter(|it| it.0 == entry.replica).map(|it| it.1);
            entry.duration = (environment.get_health(entry.agent) == PeerHealth::Failed)
                .then(|| reported.fold(own, Duration::max));
        }
        self.state.absences = Absences { sampled_at: now, entries, reports };
    }
}
