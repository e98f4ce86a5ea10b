//! Decides what a pool needs. It does no I/O.
//!
//! Several keepers plan at once, from listings of different ages. Each takes the lowest free indexes and
//! retires the highest ones, so their plans overlap, and the conditions of their writes admit each step once.

use std::collections::HashSet;
use std::time::Duration;

use understudy_operator::api::Phase;
use understudy_protocol::ids::AgentId;
use understudy_protocol::time::WallTime;

use crate::lifecycle::PendingStart;
use crate::pool::{FailureKind, ListedSlot, PoolRecord, measure_distance};

/// The bound on the concurrent starts of a pool, for each host. A fleet of 400 hosts needs 2,000 to start
/// 33 matches a second that take a minute each.
const STARTS_PER_HOST: usize = 8;
/// The bound on the new matches, and on the retirements, of one plan.
const MAX_STEP_COUNT: usize = 256;
/// After this time any keeper repeats a start whose agent seems to run. A program must listen within 120 s.
const START_ADOPTION_DELAY: Duration = Duration::from_secs(130);

/// The names of the matches whose shard of the arbiter does not answer this keeper. Other hosts may still reach it.
pub(crate) type UnreachableMatches = HashSet<String>;

/// One step towards the state that a pool aims for. All but the first name a match.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Step {
    /// Take the slot with this index for a new match.
    Fill(u32),
    /// Start the match, or wait for its start.
    Start(String, PendingStart),
    /// Shut the match down, unless it has been allocated or reserved.
    Retire(String),
    /// Stop the match, which is shut down, and free its slot.
    Finish(String),
    /// Free the slot of the match, whose allocation the arbiter may have lost.
    Release(String),
}

/// Returns the steps that `own_agent` takes. `running_agents` are those that it does not suspect.
pub(crate) fn plan_steps(
    pool: &PoolRecord,
    slots: &[ListedSlot],
    own_agent: AgentId,
    running_agents: &[AgentId],
    unreachable: &UnreachableMatches,
    now: WallTime,
) -> Vec<Step> {
    let warm_count = pool.warm_count as usize;
    let failure = pool.find_active_failure(now);
    let (mut current, mut outdated): (Vec<_>, Vec<_>) =
        slots.iter().partition(|slot| slot.template_hash == pool.template_hash);
    let used_indexes: HashSet<_> = current.iter().filter_map(|slot| slot.index).collect();
    // The most valuable matches come first.
    for slots in [&mut current, &mut outdated] {
        slots.retain(|it| !matches!(it.slot.phase, Phase::Shutdown | Phase::Allocated));
        slots.sort_by_key(|it| {
            (it.slot.phase == Phase::Starting, it.slot.phase == Phase::Ready, it.index)
        });
    }
    if let Some(probation) = &pool.probation {
        outdated.sort_by_key(|it| {
            let is_previous = it.template_hash == probation.previous_hash;
            (it.slot.phase == Phase::Starting, it.slot.phase == Phase::Ready, !is_previous)
        });
    }
    let (kept, surplus) = current.split_at(warm_count.min(current.len()));
    let starts = Vec::from_iter(kept.iter().filter_map(|it| Some((it, it.slot.start?))));

    // An outdated match stays until its replacement is ready, and the probation has ended. If there is no room for
    // both, a quarter leaves first.
    let replaced_count = if pool.probation.is_some() { 0 } else { kept.len() - starts.len() };
    let lacks_capacity = failure.is_some_and(|failure| failure.kind == FailureKind::Capacity);
    let available_count = warm_count - if lacks_capacity { warm_count.div_ceil(4) } else { 0 };
    let outdated_count = (available_count.saturating_sub(replaced_count))
        .min(outdated.iter().filter(|it| it.slot.phase != Phase::Starting).count());
    let retirements = (surplus.iter().chain(&outdated[outdated_count..]))
        .filter(|it| it.slot.phase != Phase::Reserved)
        .map(|it| Step::Retire(it.slot.match_name.clone()));

    let start_limit = match failure {
        Some(failure) if failure.is_backing_off(now) => 0,
        Some(_) => 1,
        None => STARTS_PER_HOST * running_agents.len().max(1),
    };
    let fill_count = (warm_count - kept.len()).min(start_limit.saturating_sub(starts.len()));
    let free_indexes = (0..pool.warm_count).filter(|index| !used_indexes.contains(index));

    let mut steps =
        Vec::from_iter(free_indexes.take(fill_count.min(MAX_STEP_COUNT)).map(Step::Fill));
    steps.extend(retirements.take(MAX_STEP_COUNT));
    steps.extend(starts.into_iter().filter_map(|(listed, start)| {
        let is_own = start.agent == own_agent
            || !running_agents.contains(&start.agent)
            || measure_distance(now, start.requested_at) > START_ADOPTION_DELAY;
        is_own.then(|| Step::Start(listed.slot.match_name.clone(), start))
    }));
    let cleanups = slots.iter().filter_map(|ListedSlot { slot, .. }| match slot.phase {
        Phase::Shutdown if !unreachable.contains(&slot.match_name) => {
            Some(Step::Finish(slot.match_name.clone()))
        }
        Phase::Allocated => Some(Step::Release(slot.match_name.clone())),
        _ => None,
    });
    steps.extend(cleanups.take(MAX_STEP_COUNT));
    steps
}

#[cfg(test)]
mod tests {
    use understudy_operator::api::StartMatchRequest;

    use super::*;
    use crate::lifecycle::Slot;

    const OWN: AgentId = AgentId(1);
    const OTHER: AgentId = AgentId(2);
    const START: PendingStart =
        PendingStart { agent: OTHER, generation: 0, requested_at: WallTime(0) };

    fn create_pool(warm_count: u32) -> PoolRecord {
        PoolRecord { warm_count, template_hash: "new".into(), ..PoolRecord::default() }
    }

    fn create_slots(template_hash: &str, phases: &[Phase]) -> Vec<ListedSlot> {
        let create_slot = |(index, &phase)| ListedSlot {
            template_hash: template_hash.into(),
            index: Some(index),
            slot: Slot {
                match_name: format!("{template_hash}{index}"),
                phase,
                start: (phase == Phase::Starting).then_some(START),
            },
        };
        (0..).zip(phases).map(create_slot).collect()
    }

    fn plan_at(pool: &PoolRecord, slots: &[ListedSlot], seconds: u64) -> Vec<Step> {
        plan_steps(
            pool,
            slots,
            OWN,
            &[OWN, OTHER],
            &HashSet::new(),
            WallTime(seconds * 1_000_000_000),
        )
    }

    fn create_retirement(name: &str) -> Step {
        Step::Retire(name.into())
    }

    #[test]
    fn fills_the_lowest_free_indexes_within_the_limit_of_starts() {
        let slots = create_slots("new", &[Phase::Ready, Phase::Shutdown, Phase::Reserved]);
        assert_eq!(
            plan_at(&create_pool(4), &slots, 0),
            [Step::Fill(3), Step::Finish("new1".into())]
        );
        assert_eq!(plan_at(&create_pool(100), &[], 0), Vec::from_iter((0..16).map(Step::Fill)));
    }

    #[test]
    fn retires_starting_matches_first_and_no_reserved_one() {
        let slots = create_slots("new", &[Phase::Starting, Phase::Ready, Phase::Reserved]);
        assert_eq!(plan_at(&create_pool(2), &slots, 0), [create_retirement("new0")]);
        assert_eq!(plan_at(&create_pool(0), &slots, 0), ["new1", "new0"].map(create_retirement));
    }

    #[test]
    fn an_outdated_match_stays_until_its_replacement_is_ready_or_lacks_room() {
        let (mut pool, old) = (create_pool(4), create_slots("old", &[Phase::Ready; 4]));
        let mut phases = [Phase::Starting; 4];
        assert_eq!(plan_at(&pool, &[create_slots("new", &phases), old.clone()].concat(), 0), []);
        phases[2] = Phase::Ready;
        let slots = [create_slots("new", &phases), old.clone()].concat();
        assert_eq!(plan_at(&pool, &slots, 0), [create_retirement("old3")]);

        pool.record_failure(FailureKind::Start, "exit 1", WallTime(0));
        assert_eq!(plan_at(&pool, &old, 0), []);
        assert_eq!(plan_at(&pool, &old, 1), [Step::Fill(0)]);
        pool.record_failure(FailureKind::Capacity, "full", WallTime(1_000_000_000));
        assert_eq!(plan_at(&pool, &old, 1), [create_retirement("old3")]);
        assert_eq!(plan_at(&pool, &old[..3], 1), []);
    }

    /// Returns a pool whose template has changed to each of `programs`, and the hashes of those templates.
    fn roll_out<const COUNT: usize>(programs: [&str; COUNT]) -> (PoolRecord, [String; COUNT]) {
        let mut pool = PoolRecord { warm_count: 2, ..PoolRecord::default() };
        let hashes = programs.map(|program| {
            pool.set_template(StartMatchRequest { program: program.into(), ..Default::default() });
            pool.template_hash.clone()
        });
        (pool, hashes)
    }

    fn list_ready_slots(hashes: &[String]) -> Vec<ListedSlot> {
        hashes.iter().flat_map(|hash| create_slots(hash, &[Phase::Ready; 2])).collect()
    }

    fn list_retirements(hash: &str) -> [Step; 2] {
        [0, 1].map(|index| create_retirement(&format!("{hash}{index}")))
    }

    #[test]
    fn no_outdated_match_is_retired_until_a_minute_has_passed_without_an_early_exit() {
        let (mut pool, hashes) = roll_out(["/working", "/exiting"]);
        let slots = list_ready_slots(&hashes);
        for seconds in 0..660 {
            let now = WallTime(seconds * 1_000_000_000);
            if seconds <= 600 && seconds % 50 == 0 {
                pool.record_failure(FailureKind::EarlyExit, "exit 1", now);
            }
            pool.advance_probation(&slots, now);
            assert_eq!(plan_at(&pool, &slots, seconds), [], "after {seconds} s");
        }
        pool.advance_probation(&slots, WallTime(660_000_000_000));
        assert_eq!(plan_at(&pool, &slots, 660), list_retirements(&hashes[0]));
    }

    #[test]
    fn a_further_rollout_or_a_rollback_retires_only_the_matches_on_probation() {
        let (pool, hashes) = roll_out(["/working", "/exiting", "/next"]);
        assert_eq!(plan_at(&pool, &list_ready_slots(&hashes), 0), list_retirements(&hashes[1]));
        let (pool, hashes) = roll_out(["/working", "/exiting", "/working"]);
        assert_eq!(
            plan_at(&pool, &list_ready_slots(&hashes[1..]), 0),
            list_retirements(&hashes[1])
        );
    }

    fn plan_during_outage(pool: &PoolRecord, slots: &[ListedSlot]) -> Vec<Step> {
        let unreachable = slots.iter().map(|it| it.slot.match_name.clone()).collect();
        plan_steps(pool, slots, OWN, &[OWN, OTHER], &unreachable, WallTime(0))
    }

    #[test]
    fn stops_no_match_of_an_unreachable_shard() {
        let phases = [Phase::Starting, Phase::Ready, Phase::Shutdown, Phase::Reserved];
        let mut steps = plan_during_outage(&create_pool(3), &create_slots("new", &phases));
        steps.retain(|step| !matches!(step, Step::Fill(_)));
        assert_eq!(steps, []);
    }

    #[test]
    #[should_panic(expected = "BO5: no match is started")]
    fn starts_replacements_for_the_ready_matches_of_an_unreachable_shard() {
        let steps = plan_during_outage(&create_pool(2), &create_slots("new", &[Phase::Ready; 2]));
        assert!(
            steps.iter().any(|step| matches!(step, Step::Fill(_))),
            "BO5: no match is started although all ready matches are unreachable: {steps:?}"
        );
    }

    #[test]
    fn continues_the_start_of_an_agent_that_has_failed_or_is_late() {
        let (pool, slots) = (create_pool(1), create_slots("new", &[Phase::Starting]));
        let expected = [Step::Start("new0".into(), START)];
        assert_eq!(plan_at(&pool, &slots, 100), []);
        assert_eq!(plan_at(&pool, &slots, 131), expected);
        assert_eq!(plan_steps(&pool, &slots, OWN, &[OWN], &HashSet::new(), WallTime(0)), expected);
    }
}
