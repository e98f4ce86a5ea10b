//! The targets for the freeze, for lost matches and for the return of the copies, by kind of failure.

use arena::profile::Profile;

use super::Report;
use super::freeze::KindSummary;
use crate::recording::FailureKind;

/// The limits for one kind of failure. Those of the freeze are in milliseconds.
#[derive(Default)]
struct Limits {
    target: &'static str,
    /// The limits for the matches that lost their primary.
    p99: Option<f64>,
    max: Option<f64>,
    /// The limit for the matches that lost only followers, with its target.
    follower_p99: Option<(&'static str, f64)>,
    unaffected_p99: Option<f64>,
    /// The limit for affected and unaffected matches, to which the control adds nothing.
    any_match_max: Option<f64>,
    /// Whether every match with three or more members must resume.
    forbids_losses: bool,
    restaging_seconds: Option<f64>,
}

/// T5, for a match that loses only a follower, or nothing.
const FOLLOWER_LIMIT: f64 = 45.0;
/// T5, for any match during a drain.
const DRAIN_LIMIT: f64 = 50.0;

impl Limits {
    fn limit_other_matches(limit: f64) -> Self {
        Self { follower_p99: Some(("T5", limit)), unaffected_p99: Some(limit), ..Self::default() }
    }

    fn select_limits(kind: FailureKind, profile: Profile) -> Self {
        let failure = Self::limit_other_matches(FOLLOWER_LIMIT);
        let host = match profile {
            Profile::Full | Profile::Small => {
                Self { target: "T2", p99: Some(70.0), max: Some(100.0), ..failure }
            }
            Profile::Large | Profile::Heavy | Profile::Skewed => {
                Self { target: "T3", p99: Some(100.0), ..failure }
            }
        };
        let rack =
            Self { target: "T4", max: Some(1000.0), restaging_seconds: Some(30.0), ..failure };
        // The loss of two followers needs a claim too.
        let double_failure = Self {
            target: "T13",
            p99: Some(500.0),
            follower_p99: Some(("T13", 500.0)),
            any_match_max: Some(3000.0),
            forbids_losses: true,
            restaging_seconds: Some(30.0),
            ..Self::default()
        };
        match kind {
            FailureKind::Host => Self { restaging_seconds: Some(15.0), ..host },
            FailureKind::Pause => Self { restaging_seconds: Some(2.0), ..host },
            FailureKind::Rack => Self { p99: Some(150.0), ..rack },
            FailureKind::EtcdLeader => Self { p99: Some(300.0), ..rack },
            FailureKind::Follower => Self { restaging_seconds: Some(15.0), ..failure },
            FailureKind::Drain => Self {
                target: "T5",
                p99: Some(DRAIN_LIMIT),
                ..Self::limit_other_matches(DRAIN_LIMIT)
            },
            FailureKind::Hang | FailureKind::SlowHost => {
                Self { target: "T12", any_match_max: Some(500.0), ..Self::default() }
            }
            FailureKind::TwoHosts | FailureKind::TwoRacks | FailureKind::Zone => double_failure,
            // Only P5 limits these freezes.
            FailureKind::SecondDeath | FailureKind::Damage => Self::default(),
        }
    }
}

impl Report {
    /// Compares the freeze with the targets of each kind of failure for which `has_targets` holds.
    /// Call it after [`Report::add_control`]. `profile` is `full` if absent.
    pub fn add_freeze_targets(
        &mut self,
        profile: Option<Profile>,
        has_targets: impl Fn(FailureKind) -> bool,
    ) {
        let Some(freeze) = self.freeze.clone() else { return };
        for (&kind, summary) in freeze.by_kind.iter().filter(|(kind, _)| has_targets(**kind)) {
            let limits = Limits::select_limits(kind, profile.unwrap_or(Profile::Full));
            self.add_kind_targets(kind.get_label(), summary, &limits, freeze.get_control_excess());
        }
    }

    fn add_kind_targets(
        &mut self,
        label: &str,
        summary: &KindSummary,
        limits: &Limits,
        excess: f64,
    ) {
        let KindSummary { affected, unaffected, roles, .. } = summary;
        let (primary, follower, target) =
            (&roles.lost_primary, &roles.lost_follower, limits.target);
        let name_limit = |target, limit: Option<f64>| limit.map(|limit| (target, limit));
        for (name, distribution, value, limit) in [
            ("lost primary p99", primary, primary.p99_ms, name_limit(target, limits.p99)),
            ("lost primary max", primary, primary.max_ms, name_limit(target, limits.max)),
            ("lost follower p99", follower, follower.p99_ms, limits.follower_p99),
            (
                "unaffected p99",
                unaffected,
                unaffected.p99_ms,
                name_limit("T5", limits.unaffected_p99),
            ),
        ] {
            if let Some((target, limit)) = limit.filter(|_| distribution.count > 0) {
                self.add_target(&format!("{target} {label}: {name} (ms)"), value.0, limit + excess);
            }
        }
        if let Some(limit) = limits.any_match_max {
            let longest = affected.max_ms.0.max(unaffected.max_ms.0);
            self.add_target(
                &format!("{target} {label}: freeze max of any match (ms)"),
                longest,
                limit,
            );
        }
        if limits.forbids_losses {
            let lost_count = roles.lost_match_count - roles.lost_pair_count;
            let name = format!("{target} {label}: lost matches of 3 or 4 members");
            self.add_target(&name, lost_count as f64, 0.0);
        }
        if let Some((seconds, limit)) = summary.restaging_seconds.zip(limits.restaging_seconds) {
            self.add_target(
                &format!("T6 {label}: time until all copies are back (s)"),
                seconds,
                limit,
            );
        }
    }
}
