//! The loss of a host, of racks or of a zone in a large fleet.
//!
//! Only the matches that are measured tick and have a player, and only around a failure. The others
//! exchange keepalives and keep their copies, so links and the arbiter carry their full load. With busy shards, all
//! matches play throughout.

mod interruptions;
mod options;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use understudy_core::replica::{ReplicaEvent, SignalCommand};
use understudy_protocol::ids::SignalId;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::replication::TakeoverCause;

pub use self::interruptions::HostStateCounts;
use self::interruptions::{Interruptions, MIN_REPAIR_STALL_DURATION, MIN_VERDICT_STALL_DURATION};
use self::options::create_scenario;
pub use self::options::{Failure, FleetOptions, Profile};
use crate::checker::{PlayerHistory, Property, Violation};
use crate::program::{START_TICKS_SIGNAL, STOP_TICKS_SIGNAL};
use crate::runner::RecordKind;
use crate::scenario::MEBIBYTE;
use crate::time::{MILLISECOND, SECOND, Time};
use crate::world::World;

/// One in this many matches is measured even if it keeps its primary.
const SAMPLE_INTERVAL: usize = 50;

/// Of more matches that lose their primary, only a sample of about this size is measured.
const MAX_AFFECTED_SAMPLE_COUNT: usize = 4_000;

/// The time before the failure for which the measured matches play.
const PLAY_DURATION: Time = 500 * MILLISECOND;

/// The measured elections of etcd with a timeout of 100 ms.
const ELECTION_DURATIONS: RangeInclusive<Time> = 100 * MILLISECOND..=200 * MILLISECOND;

/// The longest time from the end of a stall to a verdict on it, and to the claim that follows one.
const MAX_VERDICT_DELAY: Time = 20 * MILLISECOND;
const MAX_CLAIM_DELAY: Time = SECOND;

const POLL_INTERVAL: Time = 250 * MILLISECOND;
const RECOVERY_TIMEOUT: Time = 300 * SECOND;

/// The result of one loss.
#[derive(Debug, Clone)]
pub struct LossReport {
    /// The longest gap between updates of each match that lost its primary, in increasing order.
    pub affected_freezes: Vec<Time>,
    /// The same for a sample of the matches that lost only followers.
    pub follower_freezes: Vec<Time>,
    /// The same for a sample of the other matches, which includes those on paused hosts.
    pub unaffected_freezes: Vec<Time>,
    /// The longest of all these freezes. If a surviving member of a match is paused several times in a
    /// row, only one pause counts, since the match may have no seal quorum meanwhile.
    pub longest_promised_freeze: Time,
    /// The time from the failure until each match had had all its copies on live hosts. It is absent
    /// if that took longer than `max_loss_interval_seconds`.
    pub restaging_time: Option<Time>,
    /// The triggers of the takeovers from the failure until all measured matches had resumed.
    pub takeover_causes: Vec<TakeoverCause>,
}

/// The result of a run.
#[derive(Debug, Clone)]
pub struct FleetReport {
    /// The number of matches.
    pub match_count: usize,
    /// The simulated time from the start of the warm-up.
    pub duration: Time,
    /// The longest gap of each match in the warm-up in increasing order, if all matches play in it.
    pub warm_up_freezes: Vec<Time>,
    /// The triggers of the takeovers in the warm-up.
    pub warm_up_takeover_causes: Vec<TakeoverCause>,
    /// The number of primaries on each host after the warm-up, in increasing order.
    pub primary_counts: Vec<usize>,
    /// The losses, in order.
    pub losses: Vec<LossReport>,
    /// The failure verdicts of all detectors, by the state of the judged host.
    pub verdicts: HostStateCounts,
    /// The takeovers other than migrations, by the state of the host of the former primary.
    pub repairs: HostStateCounts,
    /// The migrations that have separated members in one rack.
    pub migration_count: usize,
    /// The number of partners of each host, in increasing order.
    pub partner_counts: Vec<usize>,
    /// The heartbeats that a host sent per second in the warm-up.
    pub heartbeat_rate: f64,
    /// The requests that a host sent to the arbiter per second in the warm-up.
    pub arbiter_request_rate: f64,
}

struct Fleet<'a> {
    options: &'a FleetOptions,
    world: World,
    interruptions: Interruptions,
}

/// Starts a fleet, stops hosts silently, and runs until every match has all its copies again.
pub fn simulate_rack_losses(options: &FleetOptions) -> Result<FleetReport, Violation> {
    let mut world = World::new(create_scenario(options));
    world.arbiter.has_service_time = false;
    let (host_count, match_count) = (world.hosts.len(), world.matches.len());
    let mut fleet = Fleet { options, interruptions: Interruptions::new(&world), world };
    fleet.wait_for_matches((0..match_count).collect(), |world, index| {
        has_all_copies(world, index)
    })?;

    if options.advance_microseconds.is_some() {
        fleet.start_playing((0..match_count).collect())?;
    }

    let world = &mut fleet.world;
    for host in 0..host_count {
        if let Some(load) = options.sample_shard_load(host, &mut world.random) {
            world.get_agent_mut(host).shard.set_load(load, Time::MAX);
            world.note_disturbance(world.now);
        }
    }
    world.players.iter_mut().for_each(|player| player.history.longest_gap = 0);
    world.arbiter.has_service_time = true;
    world.scenario.cluster.link_bytes_per_second = u64::from(options.link_mebibytes) * MEBIBYTE;
    world.capacity = options.create_capacity();
    let (started_at, initial_traffic) = (world.now, count_traffic(world));
    fleet.interruptions.start_schedule(started_at, options);
    fleet.run_for(convert_seconds(options.warm_up_seconds))?;
    let [heartbeat_rate, arbiter_request_rate] = std::array::from_fn(|index| {
        let count = count_traffic(&fleet.world)[index] - initial_traffic[index];
        count as f64 / host_count as f64 / f64::from(options.warm_up_seconds)
    });
    let count_partners = |host| fleet.world.get_agent(host).placement.list_partners().count();
    let mut partner_counts: Vec<_> = (0..host_count).map(count_partners).collect();
    partner_counts.sort_unstable();
    let (now, histories) = (fleet.world.now, fleet.world.players.iter().map(|it| &it.history));
    let mut warm_up_freezes: Vec<_> =
        histories.map(|history| history.longest_gap.max(now - history.updated_at)).collect();
    warm_up_freezes.sort_unstable();
    let warm_up_takeover_causes = std::mem::take(&mut fleet.world.takeover_causes);
    let mut primary_counts = vec![0; host_count];
    for index in 0..match_count {
        primary_counts[fleet.world.slots[get_members(&fleet.world, index)[0]].host] += 1;
    }
    primary_counts.sort_unstable();

    let indexes = 0..usize::from(options.loss_count);
    let losses = indexes.map(|index| fleet.measure_loss(index)).collect::<Result<_, _>>()?;
    let Fleet { world, interruptions, .. } = fleet;
    let verdicts =
        world.failure_verdicts.iter().map(|(time, agent)| (*time, interruptions.get_host(*agent)));
    let (migrations, repairs): (Vec<_>, Vec<_>) =
        world.stored_records.iter().partition(|it| it.cause == ReconfigurationCause::Migration);
    let takeovers = repairs.iter().filter(|it| it.kind == RecordKind::Takeover);
    let repairs = takeovers.filter_map(|it| Some((it.requested_at, it.replaced_host?)));
    Ok(FleetReport {
        match_count,
        duration: world.now - started_at,
        warm_up_freezes,
        warm_up_takeover_causes,
        primary_counts,
        losses,
        verdicts: interruptions.count_states(
            verdicts,
            MAX_VERDICT_DELAY,
            MIN_VERDICT_STALL_DURATION,
        ),
        repairs: interruptions.count_states(repairs, MAX_CLAIM_DELAY, MIN_REPAIR_STALL_DURATION),
        migration_count: migrations.iter().filter(|it| it.kind == RecordKind::Removal).count(),
        partner_counts,
        heartbeat_rate,
        arbiter_request_rate,
    })
}

impl Fleet<'_> {
    fn run_for(&mut self, duration: Time) -> Result<(), Violation> {
        let limit = self.world.now + duration;
        self.interruptions.run_until(&mut self.world, limit)
    }

    fn measure_loss(&mut self, loss_index: usize) -> Result<LossReport, Violation> {
        let (match_count, options) = (self.world.matches.len(), self.options);
        let is_failing = |host: usize| options.is_failing(loss_index, host);
        let is_affected = |world: &World, index: usize| {
            is_failing(world.slots[get_members(world, index)[0]].host)
        };
        let (affected, others): (Vec<_>, Vec<_>) =
            (0..match_count).partition(|index| is_affected(&self.world, *index));
        let affected_interval = affected.len().div_ceil(MAX_AFFECTED_SAMPLE_COUNT).max(1);
        let mut measured: Vec<_> = affected.into_iter().step_by(affected_interval).collect();
        measured.extend(others.into_iter().filter(|index| index.is_multiple_of(SAMPLE_INTERVAL)));
        measured.sort_unstable();
        match options.advance_microseconds {
            Some(_) => measured = (0..match_count).collect(),
            None => self.start_playing(measured.clone())?,
        }
        self.run_for(PLAY_DURATION)?;

        // A pause may have moved a member since the players joined.
        let (affected, others): (Vec<_>, Vec<_>) =
            measured.iter().partition(|index| is_affected(&self.world, **index));
        // It may even have moved all. The loss then waits for members, since it would measure nothing.
        if affected.is_empty() {
            self.stop_playing(measured)?;
            return self.measure_loss(loss_index);
        }
        let failed_at = self.world.now;
        let list_survivors = |index: &usize| -> Vec<_> {
            let members = get_members(&self.world, *index).into_iter();
            let hosts = members.map(|slot| self.world.slots[slot].host);
            hosts.filter(|host| !is_failing(*host)).collect()
        };
        let (followers, unaffected): (Vec<_>, Vec<_>) = (others.into_iter()).partition(|index| {
            list_survivors(index).len() < get_members(&self.world, *index).len()
        });
        let survivors: Vec<_> = measured.iter().map(list_survivors).collect();
        measured.iter().for_each(|index| {
            let player = get_player(&self.world, *index);
            self.world.players[player].history.longest_gap = 0;
        });
        for host in (0..self.world.hosts.len()).filter(|host| is_failing(*host)) {
            self.interruptions.crash_host(&mut self.world, host);
        }
        self.world.takeover_causes.clear();
        self.world.arbiter.request_delay =
            (Time::from(options.arbiter_delay_milliseconds) * MILLISECOND, Time::MAX);
        if self.options.loses_arbiter_leader {
            self.world.arbiter.shards[0].elected_at =
                failed_at + self.world.random.u64(ELECTION_DURATIONS);
        }
        self.wait_for_matches(measured.clone(), |world, index| {
            get_player_history(world, index).updated_at > failed_at + POLL_INTERVAL / 2
        })?;
        let [affected_freezes, follower_freezes, unaffected_freezes] =
            [affected, followers, unaffected].map(|matches| {
                let histories = matches.iter().map(|index| get_player_history(&self.world, *index));
                let mut freezes: Vec<_> = histories.map(|history| history.longest_gap).collect();
                freezes.sort_unstable();
                freezes
            });
        let measure_freeze = |(index, survivors): (&usize, Vec<usize>)| {
            let freeze = get_player_history(&self.world, *index).longest_gap;
            let period = failed_at..failed_at + freeze;
            let measure_pauses =
                |host| self.interruptions.measure_repeated_pauses(host, period.clone());
            freeze - survivors.into_iter().map(measure_pauses).max().unwrap_or(0)
        };
        let longest_promised_freeze =
            measured.iter().zip(survivors).map(measure_freeze).max().unwrap_or(0);
        tracing::info!("loss {loss_index}: freeze {}", format_freezes(&affected_freezes));
        let takeover_causes = std::mem::take(&mut self.world.takeover_causes);
        self.stop_playing(measured)?;

        let next_loss_at = (self.options.max_loss_interval_seconds)
            .map_or(Time::MAX, |seconds| failed_at + convert_seconds(seconds));
        self.wait_for_matches((0..match_count).collect(), |world, index| {
            world.now >= next_loss_at || has_all_copies(world, index)
        })?;
        let restaging_time = (self.world.now < next_loss_at).then(|| self.world.now - failed_at);
        Ok(LossReport {
            affected_freezes,
            follower_freezes,
            unaffected_freezes,
            longest_promised_freeze,
            restaging_time,
            takeover_causes,
        })
    }

    fn start_playing(&mut self, matches: Vec<usize>) -> Result<(), Violation> {
        matches.iter().for_each(|index| self.world.add_player(*index));
        self.wait_for_matches(matches, |world, index| {
            request_ticks(world, index, true) && get_player_history(world, index).update_count > 0
        })
    }

    fn stop_playing(&mut self, matches: Vec<usize>) -> Result<(), Violation> {
        if self.options.advance_microseconds.is_some() {
            return Ok(());
        }
        matches.iter().for_each(|index| self.world.close_player(get_player(&self.world, *index)));
        self.wait_for_matches(matches, |world, index| request_ticks(world, index, false))
    }

    /// Runs until `condition` has held for each of `matches`.
    fn wait_for_matches(
        &mut self,
        mut matches: Vec<usize>,
        condition: impl Fn(&mut World, usize) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.world.now + RECOVERY_TIMEOUT;
        loop {
            matches.retain(|index| !condition(&mut self.world, *index));
            let Some(first_index) = matches.first() else { return Ok(()) };
            tracing::info!(
                "at {} ms, {} matches are pending, such as {first_index}",
                self.world.now / MILLISECOND,
                matches.len()
            );
            if self.world.now >= deadline {
                let message =
                    format!("{} matches are overdue, such as {first_index}", matches.len());
                self.world.report_violation(Property::Recovery, message);
            }
            self.run_for(POLL_INTERVAL)?;
        }
    }
}

/// Returns the count and the percentiles of `freezes`, which is in increasing order.
pub fn format_freezes(freezes: &[Time]) -> String {
    let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| {
        let index = (freezes.len() * percent).div_ceil(100).saturating_sub(1);
        freezes.get(index).map_or(0, |freeze| freeze / MILLISECOND)
    });
    format!("of {} matches, ms: p50 {p50}, p90 {p90}, p99 {p99}, max {max}", freezes.len())
}

/// Returns the number of each of `causes`.
pub fn format_causes(causes: &[TakeoverCause]) -> String {
    let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
    causes.iter().for_each(|cause| *counts.entry(cause.into()).or_default() += 1);
    format!("{counts:?}")
}

fn convert_seconds(seconds: u16) -> Time {
    Time::from(seconds) * SECOND
}

/// Returns the heartbeats and the arbiter requests of all hosts so far.
fn count_traffic(world: &World) -> [u64; 2] {
    world.hosts.iter().fold([0, 0], |[heartbeat_count, request_count], host| {
        [heartbeat_count + host.sent_heartbeat_count, request_count + host.arbiter_request_count]
    })
}

fn get_members(world: &World, match_index: usize) -> Vec<usize> {
    world.find_members(world.arbiter.get_record(match_index).expect("every match has started"))
}

fn get_player(world: &World, match_index: usize) -> usize {
    *world.matches[match_index].players.last().expect("a measured match has a player")
}

fn get_player_history(world: &World, match_index: usize) -> &PlayerHistory {
    &world.players[get_player(world, match_index)].history
}

/// Returns whether the ticks of all members are as `should_tick` says. If not, sends a signal at a
/// random phase. A failover can drop that signal, so the caller repeats the call.
fn request_ticks(world: &mut World, match_index: usize, should_tick: bool) -> bool {
    let members = get_members(world, match_index);
    if members.iter().all(|slot| world.slots[*slot].process.program.is_ticking() == should_tick) {
        return true;
    }
    let time = world.now + world.random.u64(..world.matches[match_index].plan.tick_interval);
    let number = if should_tick { START_TICKS_SIGNAL } else { STOP_TICKS_SIGNAL };
    let command = SignalCommand { id: SignalId(time), number };
    world.schedule_event(time, members[0], ReplicaEvent::Signal(command));
    false
}

/// Returns whether the match has all its copies, on live hosts.
fn has_all_copies(world: &World, match_index: usize) -> bool {
    let members = world.list_members(match_index);
    world.find_primary(match_index).is_some_and(|primary| primary.is_settled())
        && members.len() == world.matches[match_index].plan.copies.get_member_count()
        && members.iter().all(|slot| world.slots[*slot].has_process())
}
