//! The targets for the freeze and for the return of the spares, by kind of failure.

use arena::profile::Profile;

use super::Report;
use super::freeze::KindSummary;
use crate::recording::FailureKind;

/// The limits for one kind of failure. Those of the freeze are in milliseconds.
#[derive(Default)]
struct Limits {
    target: &'static str,
    p99: Option<f64>,
    max: Option<f64>,
    /// The limit for affected and unaffected matches, to which the control adds nothing.
    any_match_max: Option<f64>,
    after_detection_p99: Option<f64>,
    unaffected_p99: Option<f64>,
    restaging_seconds: Option<f64>,
}

/// T5, which also applies to every match during a drain.
const UNAFFECTED_LIMIT: f64 = 70.0;

impl Limits {
    fn select_limits(kind: FailureKind, profile: Profile) -> Self {
        let failure = Self { unaffected_p99: Some(UNAFFECTED_LIMIT), ..Self::default() };
        let host = match profile {
            Profile::Full | Profile::Small => Self {
                target: "T2",
                p99: Some(100.0),
                max: Some(200.0),
                after_detection_p99: Some(15.0),
                ..failure
            },
            Profile::Large | Profile::Heavy | Profile::Skewed => {
                Self { target: "T3", p99: Some(120.0), ..failure }
            }
        };
        let rack =
            Self { target: "T4", max: Some(1000.0), restaging_seconds: Some(30.0), ..failure };
        match kind {
            FailureKind::Host => Self { restaging_seconds: Some(15.0), ..host },
            FailureKind::Pause => Self { restaging_seconds: Some(2.0), ..host },
            FailureKind::Rack => Self { p99: Some(200.0), ..rack },
            FailureKind::EtcdLeader => Self { p99: Some(350.0), ..rack },
            FailureKind::Drain => Self { target: "T5", p99: Some(UNAFFECTED_LIMIT), ..failure },
            FailureKind::Hang => {
                Self { target: "T12", any_match_max: Some(500.0), ..Self::default() }
            }
            // The match may have no spare, so only P5 limits its freeze.
            FailureKind::SecondDeath => Self::default(),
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
        let KindSummary { affected, unaffected, after_detection, .. } = summary;
        let add_excess = |limit: Option<f64>| limit.map(|limit| limit + excess);
        let target = limits.target;
        for (target, name, distribution, value, limit) in [
            (target, "freeze p99", affected, affected.p99_ms, add_excess(limits.p99)),
            (target, "freeze max", affected, affected.max_ms, add_excess(limits.max)),
            (
                target,
                "after detection p99",
                after_detection,
                after_detection.p99_ms,
                limits.after_detection_p99,
            ),
            (
                "T5",
                "unaffected p99",
                unaffected,
                unaffected.p99_ms,
                add_excess(limits.unaffected_p99),
            ),
        ] {
            if let Some(limit) = limit.filter(|_| distribution.count > 0) {
                self.add_target(&format!("{target} {label}: {name} (ms)"), value.0, limit);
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
        if let Some((seconds, limit)) = summary.restaging_seconds.zip(limits.restaging_seconds) {
            self.add_target(&format!("T6 {label}: time until staged again (s)"), seconds, limit);
        }
    }
}
