//! Runs one scenario to its end, or many seeds on several threads.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use understudy_protocol::records::{MatchOutcome, ReconfigurationCause};
use understudy_protocol::replication::TakeoverCause;

use crate::checker::{Property, Violation};
use crate::generator::create_spinning_variant;
use crate::scenario::Scenario;
use crate::time::{MILLISECOND, SECOND, Time};
use crate::world::World;

const CHECK_INTERVAL: Time = 50 * MILLISECOND;

/// Every run lasts at least this long.
const MIN_DURATION: Time = 1_500 * MILLISECOND;

/// The time after the last fault in which a match must have all its copies again. A transfer may first need the
/// 20 s timeout of its link.
const RECOVERY_TIMEOUT: Time = 30 * SECOND;

/// The same for the learner of an abandoned start, which waits 60 s for a claim, and for the move of a
/// crowded member to a host that a failed transfer has excluded.
const LONG_RECOVERY_TIMEOUT: Time = 70 * SECOND;

/// The time for which every match must look recovered before its members may no longer change. A
/// drift, or a request for a migration, takes a while to show.
const SETTLING_TIME: Time = 600 * MILLISECOND;

/// The time for which the run then continues.
const OBSERVATION_TIME: Time = 300 * MILLISECOND;

/// Several times the events that a check interval of the busiest scenario needs.
const MAX_EVENTS_PER_INTERVAL: u64 = 20_000;

/// Counts of the bytes of pages that transfers have sent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PageBytes {
    /// All of them.
    pub total: u64,
    /// Those after the start of the first fault.
    pub since_first_fault: u64,
    /// Those that players have waited for, which a member of the current epoch has sent.
    pub foreground: u64,
}

/// How a record differs from the preceding one of its match.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RecordKind {
    /// It is the first.
    Start,
    /// It has another primary.
    Takeover,
    /// It omits a follower, and may name another instead.
    Removal,
    /// It has the same members in another order.
    Exchange,
    /// It only adds followers, or changes the counters.
    Addition,
    /// It has an end.
    End,
}

impl RecordKind {
    /// Returns whether a member has lost its index in the record.
    pub fn is_reconfiguration(self) -> bool {
        matches!(self, Self::Takeover | Self::Removal | Self::Exchange)
    }
}

/// A record that the arbiter has stored.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredRecord {
    /// The true time of the write.
    pub stored_at: Time,
    /// When a replica sent the claim, which a pause of its host can then hold up. For other writes it is `stored_at`.
    pub requested_at: Time,
    /// How it differs from the preceding record of its match.
    pub kind: RecordKind,
    /// The hosts of the members, the primary first.
    pub member_hosts: Vec<usize>,
    /// The host of the former primary, or of a member of the preceding record that this one omits.
    pub replaced_host: Option<usize>,
    /// The cause in the record.
    pub cause: ReconfigurationCause,
    /// The pages that had been sent by then.
    pub page_bytes: PageBytes,
    /// How the match has ended, if it has.
    pub outcome: Option<MatchOutcome>,
    /// The host of the only member whose files count after an abort.
    pub final_host: Option<usize>,
}

/// The summary of a run that has passed all checks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// The simulated time.
    pub duration: Time,
    /// The number of events.
    pub event_count: u64,
    /// A hash of the times of all events.
    pub trace_digest: u64,
    /// The number of faults that found their target.
    pub fault_count: u64,
    /// The number of takeovers, and of changes that remove or exchange members.
    pub reconfiguration_count: u64,
    /// The number of takeovers.
    pub takeover_count: u64,
    /// The trigger of each takeover whose winner has learned of it, in order.
    pub takeover_causes: Vec<TakeoverCause>,
    /// Whether the replica that has started the first match still exists, and would not let its start return.
    pub is_start_pending: bool,
    /// The undecided votes in the last record of the first match.
    pub undecided_count: u32,
    /// The copies that the same record counts for drift.
    pub drift_count: u32,
    /// Those that it counts for a preemption.
    pub preemption_count: u32,
    /// The number of updates that players have received.
    pub update_count: u64,
    /// The bytes of pages that transfers have sent.
    pub page_bytes: PageBytes,
    /// The records that the arbiter has stored, in order.
    pub records: Vec<StoredRecord>,
    /// The host of `Target::Spare` in the first match at the end.
    pub spare_host: Option<usize>,
    /// The hosts of the members of the first match at the end, the primary first.
    pub member_hosts: Vec<usize>,
    /// The number of replicas that have exported final files.
    pub export_count: usize,
    /// The number of gateways that have received a frame.
    pub gateway_count: usize,
    /// The longest time between two updates of a player, or of a gateway that has not been paused.
    pub longest_gap: Time,
    /// The longest freeze in the report of a reconfiguration.
    pub longest_reported_freeze: Time,
    /// The number of those reports.
    pub report_count: usize,
    /// The number of distinct epochs in the published histories of all matches.
    pub history_entry_count: usize,
    /// The longest time for which a replica has outlived its membership.
    pub longest_retirement_delay: Time,
    /// The largest time by which the monotonic clock of the first match was behind the true time.
    pub clock_lag: Time,
    /// Whether the last primary of the first match has a state that a fault has changed.
    pub is_primary_damaged: bool,
    /// Whether the first match is lost, which the checks accept beyond the faults of P6. No member may be left to record that.
    pub is_lost: bool,
}

impl Outcome {
    /// Returns the takeovers, and the records that remove or exchange members.
    pub fn list_changes(&self) -> Vec<&StoredRecord> {
        self.records.iter().filter(|record| record.kind.is_reconfiguration()).collect()
    }

    /// Returns the last record before the first of [`Self::list_changes`], or before the end.
    pub fn get_initial_record(&self) -> &StoredRecord {
        let is_growth = |kind| matches!(kind, RecordKind::Start | RecordKind::Addition);
        let records = self.records.iter().take_while(|record| is_growth(record.kind));
        records.last().expect("the match has started")
    }
}

/// Runs `scenario` until its faults are over and all matches have recovered.
pub fn run_scenario(scenario: Scenario) -> Result<Outcome, Violation> {
    let mut world = World::new(scenario);
    let mut recovered_since = None;
    loop {
        let previous_event_count = world.event_count;
        world.run_until(world.now + CHECK_INTERVAL)?;
        let event_count = world.event_count - previous_event_count;
        if event_count > MAX_EVENTS_PER_INTERVAL {
            world.report_violation(Property::NoBusyLoop, format!("{event_count} events in 50 ms"));
        }
        for match_index in 0..world.matches.len() {
            let result = world.check_liveness(match_index);
            world.record_result(result);
        }
        let now = world.now;
        let calm_since = world.disturbances.get_end().filter(|end| *end < now);
        let has_recovered = calm_since.is_some_and(|since| check_recovery(&mut world, since));
        recovered_since = has_recovered.then(|| recovered_since.unwrap_or(now));
        let recovered_time = recovered_since.map_or(0, |since| now - since);
        if now >= MIN_DURATION && recovered_time >= SETTLING_TIME {
            break;
        }
    }
    world.disturbances.disarm_faults();
    world.mark_settled();
    world.run_until(world.now + OBSERVATION_TIME)?;
    let histories = || world.players.iter().map(|player| &player.history);
    Ok(Outcome {
        duration: world.now,
        event_count: world.event_count,
        trace_digest: world.trace_digest,
        fault_count: world.disturbances.injected_count as u64,
        reconfiguration_count: world.count_reconfigurations(),
        takeover_count: (world.stored_records.iter())
            .filter(|record| record.kind == RecordKind::Takeover)
            .count() as u64,
        undecided_count: world.arbiter.get_record(0).map_or(0, |record| record.undecided_count),
        drift_count: world.arbiter.get_record(0).map_or(0, |record| record.drift_count),
        preemption_count: world.arbiter.get_record(0).map_or(0, |record| record.preemption_count),
        update_count: histories().map(|history| u64::from(history.update_count)).sum(),
        page_bytes: world.page_bytes,
        records: world.stored_records.clone(),
        clock_lag: world.matches[0].history.clock_lag,
        is_primary_damaged: world.arbiter.get_record(0).is_some_and(|record| {
            let program = &world.slots[world.find_members(record)[0]].process.program;
            (program.noise_hash, program.damage_hash) != (0, 0)
        }),
        is_lost: world.arbiter.get_record(0).is_some_and(|record| match &record.end {
            Some(end) => end.outcome == MatchOutcome::Lost,
            None => !world.find_primary(0).is_some_and(|primary| primary.is_protected()),
        }),
        spare_host: world.find_spare_host(0),
        member_hosts: world.list_members(0).iter().map(|slot| world.slots[*slot].host).collect(),
        export_count: world.slots.iter().filter(|slot| slot.history.has_exported_files).count(),
        gateway_count: world
            .players
            .iter()
            .filter(|it| it.is_gateway && it.history.update_count > 0)
            .count(),
        longest_gap: (world.players.iter().filter(|player| player.total_silence == 0))
            .map(|player| player.history.longest_gap)
            .max()
            .unwrap_or(0),
        takeover_causes: world.takeover_causes.clone(),
        is_start_pending: (world.slots.first().and_then(|slot| slot.replica.as_ref()))
            .is_some_and(|replica| !replica.has_match_settled()),
        longest_reported_freeze: world.longest_reported_freeze,
        report_count: world.report_count,
        history_entry_count: world.history_entries.len(),
        longest_retirement_delay: (world.slots.iter())
            .filter_map(|slot| slot.history.get_retirement_delay())
            .max()
            .unwrap_or(0),
    })
}

/// Runs `scenario`, and then the result of [`create_spinning_variant`]. Both must pass all checks.
pub fn run_with_spinning_variant(scenario: Scenario) -> Result<Outcome, Violation> {
    let variant = create_spinning_variant(&scenario);
    let outcome = run_scenario(scenario)?;
    if let Some(Err(mut violation)) = variant.map(run_scenario) {
        violation.message += " (with --spinning-spares)";
        return Err(violation);
    }
    Ok(outcome)
}

/// Returns whether all matches have recovered, and reports one that is overdue.
fn check_recovery(world: &mut World, calm_since: Time) -> bool {
    let result = world.check_isolation_end(calm_since);
    world.record_result(result);
    let mut has_recovered = true;
    for match_index in 0..world.matches.len() {
        let result = world.check_recovery(match_index, calm_since);
        has_recovered &= result.is_ok();
        let has_record = world.arbiter.get_record(match_index).is_some();
        let history = &mut world.matches[match_index].history;
        history.was_crowded |= result.as_ref().is_err_and(|it| it.property == Property::Placement);
        let is_crowded = history.was_crowded;
        // A transfer that a vote has held up fails, and excludes its host, only after that vote.
        let calm_since =
            if is_crowded { calm_since.max(history.vote_awaited_at) } else { calm_since };
        let timeout =
            if has_record && !is_crowded { RECOVERY_TIMEOUT } else { LONG_RECOVERY_TIMEOUT };
        if world.now - calm_since > timeout {
            world.record_result(result);
        }
    }
    has_recovered
}

/// The totals of many seeds.
#[derive(Debug, Default)]
pub struct Campaign {
    /// The number of seeds that have passed.
    pub passed_count: u64,
    /// The seeds that have failed, in increasing order.
    pub failures: Vec<(u64, Violation)>,
    /// The simulated time of the passed seeds.
    pub duration: Time,
    /// Their faults.
    pub fault_count: u64,
    /// Their changes of members.
    pub reconfiguration_count: u64,
    /// The updates that their players have received.
    pub update_count: u64,
}

/// Runs the result of `generate_scenario` for each of `seeds`. Each thread is named after the seed that it runs, so
/// a panic identifies it.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    generate_scenario: impl Fn(u64) -> Scenario + Sync,
) -> Campaign {
    let (next_seed, campaign) = (AtomicU64::new(seeds.start), Mutex::new(Campaign::default()));
    let run_seed = |seed| {
        let scenario = generate_scenario(seed);
        let result = std::panic::catch_unwind(|| run_with_spinning_variant(scenario))
            .unwrap_or_else(|_| Err(Property::NoPanic.create_violation("see above".into())));
        let mut campaign = campaign.lock().expect("no code panics while it holds the lock");
        match result {
            Ok(outcome) => {
                campaign.passed_count += 1;
                campaign.duration += outcome.duration;
                campaign.fault_count += outcome.fault_count;
                campaign.reconfiguration_count += outcome.reconfiguration_count;
                campaign.update_count += outcome.update_count;
            }
            Err(violation) => campaign.failures.push((seed, violation)),
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let seed = next_seed.fetch_add(1, Ordering::Relaxed)
                    && seeds.contains(&seed)
                {
                    std::thread::scope(|scope| {
                        let builder = std::thread::Builder::new().name(format!("seed {seed}"));
                        builder
                            .spawn_scoped(scope, || run_seed(seed))
                            .expect("cannot start a thread");
                    });
                }
            });
        }
    });
    let mut campaign = campaign.into_inner().expect("no code panics while it holds the lock");
    campaign.failures.sort_by_key(|(seed, _)| *seed);
    campaign
}
