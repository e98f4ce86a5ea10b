//! Rack losses in a large fleet.
//!
//! Only the matches that are measured tick and have a player, and only around a failure. The others
//! exchange keepalives and keep their spares, so links and the arbiter carry their full load.

mod interruptions;

use std::ops::RangeInclusive;
use std::time::Duration;

use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;
use understudy_core::replica::{ReplicaEvent, SignalCommand};
use understudy_protocol::ids::SignalId;
use understudy_protocol::records::ReconfigurationCause;

pub use self::interruptions::HostStateCounts;
use self::interruptions::Interruptions;
use crate::checker::{PlayerHistory, Property, Violation};
use crate::network::get_address_index;
use crate::program::{START_TICKS_SIGNAL, STOP_TICKS_SIGNAL};
use crate::scenario::{Cluster, MEBIBYTE, MatchPlan, Promises, Scenario, SpareMode};
use crate::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use crate::world::World;

const MATCHES_PER_HOST: usize = 150;
const MAX_RACK_COUNT: usize = 20;

/// One in this many unaffected matches is measured.
const UNAFFECTED_SAMPLE_INTERVAL: usize = 50;

/// The matches start within this time, while the links and the arbiter have no limit.
const START_DURATION: Time = 600 * MILLISECOND;
const UNLIMITED_BYTES_PER_SECOND: u64 = 1 << 40;

/// The time before the failure for which the measured matches play.
const PLAY_DURATION: Time = 500 * MILLISECOND;

/// The measured elections of etcd with a timeout of 100 ms.
const ELECTION_DURATIONS: RangeInclusive<Time> = 100 * MILLISECOND..=200 * MILLISECOND;

/// The longest time from the end of a stall to a verdict on it, and to the claim that follows one.
const MAX_VERDICT_DELAY: Time = 20 * MILLISECOND;
const MAX_CLAIM_DELAY: Time = SECOND;

const POLL_INTERVAL: Time = 250 * MILLISECOND;
const RECOVERY_TIMEOUT: Time = 300 * SECOND;

/// The size of the matches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// 32 MiB, of which 2 MiB change; 0.1 ms a tick.
    Full,
    /// 256 MiB, of which 8 MiB change; 2 ms a tick.
    Large,
}

/// The parameters of a run.
#[derive(Debug, Clone, clap::Parser)]
pub struct FleetOptions {
    /// The number of hosts, each with 150 primaries, in up to 20 racks.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(6..))]
    pub host_count: u16,
    /// The size of the matches.
    #[arg(long, value_enum, default_value_t = Profile::Full)]
    pub profile: Profile,
    /// The MiB/s of each host for seeding and staging, in each direction. 10 Gbit/s is 1192.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub link_mebibytes: u32,
    /// Whether the leader of the first etcd cluster fails with each rack.
    #[arg(long)]
    pub loses_arbiter_leader: bool,
    /// The number of etcd clusters.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=16))]
    pub arbiter_shard_count: u8,
    /// The number of racks that fail, one after the other.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=3))]
    pub loss_count: u8,
    /// The seconds after which the next loss is prepared, even if some matches still lack a spare.
    #[arg(long)]
    pub max_loss_interval_seconds: Option<u16>,
    /// Whether a random host pauses for 2 s every 2 s.
    #[arg(long)]
    pub pauses: bool,
    /// The mean seconds between scheduling stalls of each host, which last 20 ms on average.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub stall_interval_seconds: Option<u16>,
    /// The seconds before the first loss, in which the timeouts adapt and the idle load is measured.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub warm_up_seconds: u16,
    /// The failure timeout of a quiet pair of hosts.
    #[arg(long, default_value_t = DEFAULT_FAILURE_TIMEOUT.as_millis() as u16, value_parser = clap::value_parser!(u16).range(20..))]
    pub failure_timeout_milliseconds: u16,
    /// Whether the hosts have `second_spares = false`.
    #[arg(long)]
    pub omits_second_spares: bool,
    /// The seed of all delays and identifiers.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// The result of one rack loss.
#[derive(Debug, Clone)]
pub struct LossReport {
    /// The longest gap between updates of each match that lost a member, in increasing order.
    pub affected_freezes: Vec<Time>,
    /// The same for a sample of the other matches, which includes those on paused hosts.
    pub unaffected_freezes: Vec<Time>,
    /// The longest of all these freezes. If the only surviving member of a match is paused several
    /// times in a row, only one pause counts, since no replica can run the match meanwhile.
    pub longest_promised_freeze: Time,
    /// The time from the failure until each match had had a ready spare on a live host. It is absent
    /// if the next loss came first.
    pub restaging_time: Option<Time>,
}

/// The result of a run.
#[derive(Debug, Clone)]
pub struct FleetReport {
    /// The number of matches.
    pub match_count: usize,
    /// The simulated time from the start of the warm-up.
    pub duration: Time,
    /// The rack losses, in order.
    pub losses: Vec<LossReport>,
    /// The failure verdicts of all detectors, by the state of the judged host.
    pub verdicts: HostStateCounts,
    /// The changes of members other than migrations, by the state of the replaced host.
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

/// Starts a fleet, stops racks silently, and runs until every match has a spare again.
pub fn simulate_rack_losses(options: &FleetOptions) -> Result<FleetReport, Violation> {
    let mut world = World::new(create_scenario(options));
    world.arbiter.has_service_time = false;
    let (host_count, match_count) = (world.hosts.len(), world.matches.len());
    let mut fleet = Fleet { options, interruptions: Interruptions::new(&world), world };
    fleet.wait_for_matches((0..match_count).collect(), |world, index| has_spare(world, index))?;

    let world = &mut fleet.world;
    world.arbiter.has_service_time = true;
    world.scenario.cluster.link_bytes_per_second = u64::from(options.link_mebibytes) * MEBIBYTE;
    let (started_at, initial_traffic) = (world.now, count_traffic(world));
    let stall_interval = options.stall_interval_seconds.map(convert_seconds);
    fleet.interruptions.start_schedule(started_at, options.pauses, stall_interval);
    fleet.run_for(convert_seconds(options.warm_up_seconds))?;
    let [heartbeat_rate, arbiter_request_rate] = std::array::from_fn(|index| {
        let count = count_traffic(&fleet.world)[index] - initial_traffic[index];
        count as f64 / host_count as f64 / f64::from(options.warm_up_seconds)
    });
    let count_partners = |host| fleet.world.get_agent(host).placement.list_partners().count();
    let mut partner_counts: Vec<_> = (0..host_count).map(count_partners).collect();
    partner_counts.sort_unstable();

    let racks = 0..usize::from(options.loss_count);
    let losses = racks.map(|rack| fleet.measure_loss(rack)).collect::<Result<_, _>>()?;
    let Fleet { world, interruptions, .. } = fleet;
    let verdicts =
        world.failure_verdicts.iter().map(|(time, agent)| (*time, interruptions.get_host(*agent)));
    let (migrations, repairs): (Vec<_>, Vec<_>) =
        world.stored_records.iter().partition(|it| it.cause == ReconfigurationCause::Migration);
    let repairs = repairs.iter().filter_map(|it| Some((it.stored_at, it.replaced_host?)));
    Ok(FleetReport {
        match_count,
        duration: world.now - started_at,
        losses,
        verdicts: interruptions.count_states(verdicts, MAX_VERDICT_DELAY),
        repairs: interruptions.count_states(repairs, MAX_CLAIM_DELAY),
        migration_count: migrations.len(),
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

    fn measure_loss(&mut self, rack: usize) -> Result<LossReport, Violation> {
        let (match_count, rack_count) =
            (self.world.matches.len(), self.world.scenario.cluster.rack_count);
        let is_affected = |world: &World, index: usize| {
            get_members(world, index)
                .iter()
                .any(|slot| world.slots[*slot].host % rack_count == rack)
        };
        let measured: Vec<_> = (0..match_count)
            .filter(|index| {
                index.is_multiple_of(UNAFFECTED_SAMPLE_INTERVAL) || is_affected(&self.world, *index)
            })
            .collect();
        measured.iter().for_each(|index| self.world.add_player(*index));
        self.wait_for_matches(measured.clone(), |world, index| {
            request_ticks(world, index, true) && get_player_history(world, index).update_count > 0
        })?;
        self.run_for(PLAY_DURATION)?;

        // A pause may have moved a member since the players joined.
        let (affected, unaffected): (Vec<_>, Vec<_>) =
            measured.iter().partition(|index| is_affected(&self.world, **index));
        // It may even have moved all. The loss then waits for members, since it would measure nothing.
        if affected.is_empty() {
            self.stop_playing(measured)?;
            return self.measure_loss(rack);
        }
        let failed_at = self.world.now;
        let find_only_survivor = |index: &usize| {
            let members = get_members(&self.world, *index).into_iter();
            let survivor = members
                .map(|slot| self.world.slots[slot].host)
                .find(|host| host % rack_count != rack);
            survivor.filter(|_| is_affected(&self.world, *index))
        };
        let survivors: Vec<_> = measured.iter().map(find_only_survivor).collect();
        measured.iter().for_each(|index| {
            let player = get_player(&self.world, *index);
            self.world.players[player].history.longest_gap = 0;
        });
        for host in (rack..self.world.hosts.len()).step_by(rack_count) {
            self.interruptions.crash_host(&mut self.world, host);
        }
        if self.options.loses_arbiter_leader {
            self.world.arbiter.shards[0].elected_at =
                failed_at + self.world.random.u64(ELECTION_DURATIONS);
        }
        self.wait_for_matches(measured.clone(), |world, index| {
            get_player_history(world, index).updated_at > failed_at + POLL_INTERVAL / 2
        })?;
        let [affected_freezes, unaffected_freezes] = [affected, unaffected].map(|matches| {
            let histories = matches.iter().map(|index| get_player_history(&self.world, *index));
            let mut freezes: Vec<_> = histories.map(|history| history.longest_gap).collect();
            freezes.sort_unstable();
            freezes
        });
        let measure_freeze = |(index, survivor): (&usize, Option<usize>)| {
            let freeze = get_player_history(&self.world, *index).longest_gap;
            let period = failed_at..failed_at + freeze;
            freeze - survivor.map_or(0, |it| self.interruptions.measure_repeated_pauses(it, period))
        };
        let longest_promised_freeze =
            measured.iter().zip(survivors).map(measure_freeze).max().unwrap_or(0);
        tracing::info!("rack {rack}: freeze {}", format_freezes(&affected_freezes));
        self.stop_playing(measured)?;

        let next_loss_at = (self.options.max_loss_interval_seconds)
            .filter(|_| rack + 1 < self.options.loss_count.into())
            .map_or(Time::MAX, |seconds| failed_at + convert_seconds(seconds));
        self.wait_for_matches((0..match_count).collect(), |world, index| {
            world.now >= next_loss_at || has_spare(world, index)
        })?;
        let restaging_time = (self.world.now < next_loss_at).then(|| self.world.now - failed_at);
        Ok(LossReport {
            affected_freezes,
            unaffected_freezes,
            longest_promised_freeze,
            restaging_time,
        })
    }

    fn stop_playing(&mut self, matches: Vec<usize>) -> Result<(), Violation> {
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

fn convert_seconds(seconds: u16) -> Time {
    Time::from(seconds) * SECOND
}

fn create_scenario(options: &FleetOptions) -> Scenario {
    let host_count = usize::from(options.host_count);
    let (memory_mebibytes, changing_mebibytes, step_duration) = match options.profile {
        Profile::Full => (32, 2, 100 * MICROSECOND),
        Profile::Large => (256, 8, 2 * MILLISECOND),
    };
    let match_count = host_count * MATCHES_PER_HOST;
    let create_plan = |index: usize| MatchPlan {
        start_at: Some(250 * MILLISECOND + START_DURATION * index as u64 / match_count as u64),
        player_count: 0,
        is_ticking: false,
        step_duration,
        memory_bytes: memory_mebibytes * MEBIBYTE,
        changing_bytes: changing_mebibytes * MEBIBYTE,
        spare_mode: if options.omits_second_spares { SpareMode::Replay } else { SpareMode::Auto },
        ..MatchPlan::default()
    };
    let cluster = Cluster {
        host_count,
        rack_count: host_count.min(MAX_RACK_COUNT),
        link_bytes_per_second: UNLIMITED_BYTES_PER_SECOND,
        failure_timeout: Duration::from_millis(options.failure_timeout_milliseconds.into()),
        arbiter_shard_count: options.arbiter_shard_count.into(),
        ..Cluster::default()
    };
    let matches = (0..match_count).map(create_plan).collect();
    Scenario {
        seed: options.seed,
        cluster,
        matches,
        faults: Vec::new(),
        defect: None,
        promises: Promises::default(),
    }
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

/// Returns whether the match is protected, and its backup knows of a ready spare on a live host.
fn has_spare(world: &World, match_index: usize) -> bool {
    let Some(record) = world.arbiter.get_record(match_index) else { return false };
    let primary = world.find_members(record)[0];
    world.slots[primary].replica.as_ref().is_some_and(|replica| {
        replica.is_protected()
            && replica.is_spare_settled()
            && replica.get_spare().is_some_and(|spare| {
                spare.is_ready
                    && world.hosts[get_address_index(spare.host.peer_address)].agent.is_some()
            })
    })
}
