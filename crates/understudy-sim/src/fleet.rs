//! The loss of a rack in a large fleet.
//!
//! Only the matches that are measured tick and have a player, and only around the failure. The others
//! exchange keepalives and refresh their spares, so links and the arbiter carry their full load.

use understudy_core::replica::{ReplicaEvent, SignalCommand};
use understudy_protocol::ids::SignalId;

use crate::checker::{Property, Violation};
use crate::network::get_address_index;
use crate::program::TICK_SIGNAL;
use crate::scenario::{Cluster, MEBIBYTE, MatchPlan, Scenario};
use crate::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use crate::world::World;

const MATCHES_PER_HOST: usize = 150;
const MAX_RACK_COUNT: usize = 20;

/// One in this many unaffected matches is measured.
const UNAFFECTED_SAMPLE_INTERVAL: usize = 50;

/// The matches start at this interval, on links without a limit.
const START_INTERVAL: Time = 70 * MICROSECOND;
const UNLIMITED_BYTES_PER_SECOND: u64 = 1 << 40;

/// The time before the failure for which the links have their limit, and the idle load is measured.
const WARM_UP_DURATION: Time = 6 * SECOND;

/// The time before the failure for which the measured matches play.
const PLAY_DURATION: Time = 500 * MILLISECOND;

/// The measured election of etcd with a timeout of 250 ms.
const ELECTION_DURATION: Time = 300 * MILLISECOND;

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

/// The parameters of a rack loss.
#[derive(Debug, Clone, clap::Args)]
pub struct FleetOptions {
    /// The number of hosts, each with 150 primaries, in up to 20 racks.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(4..))]
    pub host_count: u16,
    /// The size of the matches.
    #[arg(long, value_enum, default_value_t = Profile::Full)]
    pub profile: Profile,
    /// The MiB/s of each host for seeding and staging, in each direction. 10 Gbit/s is 1192.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub link_mebibytes: u32,
    /// Whether the leader of etcd fails with the rack.
    #[arg(long)]
    pub loses_arbiter_leader: bool,
    /// The seed of all delays and identifiers.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// The result of a rack loss.
#[derive(Debug, Clone)]
pub struct FleetReport {
    /// The number of matches.
    pub match_count: usize,
    /// The longest gap between updates of each match that lost a member, in increasing order.
    pub affected_freezes: Vec<Time>,
    /// The same for a sample of the other matches.
    pub unaffected_freezes: Vec<Time>,
    /// The changes of members, which equal the affected matches unless a repair was needless.
    pub reconfiguration_count: u64,
    /// The time from the failure until every match had a staged spare on a live host.
    pub restaging_time: Time,
    /// The number of partners of each host, in increasing order.
    pub partner_counts: Vec<usize>,
    /// The heartbeats that a host sent per second before the failure.
    pub heartbeat_rate: f64,
    /// The requests that a host sent to the arbiter per second before the failure.
    pub arbiter_request_rate: f64,
    /// The requests that a survivor sent to the arbiter until all affected matches had resumed.
    pub repair_request_count: f64,
}

/// Starts a fleet, stops one rack silently, and runs until every match is staged again.
pub fn simulate_rack_loss(options: &FleetOptions) -> Result<FleetReport, Violation> {
    let mut world = World::new(create_scenario(options));
    let (host_count, rack_count) = (world.hosts.len(), world.scenario.cluster.rack_count);
    let all_matches = 0..world.matches.len();
    wait_for_matches(&mut world, all_matches.clone().collect(), is_staged)?;

    world.scenario.cluster.link_bytes_per_second = u64::from(options.link_mebibytes) * MEBIBYTE;
    let idle_traffic = count_traffic(&world);
    world.run_until(world.now + WARM_UP_DURATION)?;
    let [heartbeat_rate, arbiter_request_rate] = std::array::from_fn(|index| {
        let count = count_traffic(&world)[index] - idle_traffic[index];
        count as f64 / host_count as f64 / (WARM_UP_DURATION as f64 / SECOND as f64)
    });
    let count_partners = |host| world.get_agent(host).placement.list_partners().count();
    let mut partner_counts: Vec<_> = (0..host_count).map(count_partners).collect();
    partner_counts.sort_unstable();

    let is_failing = |host: usize| host.is_multiple_of(rack_count);
    let (affected, mut unaffected): (Vec<_>, Vec<_>) = all_matches.clone().partition(|index| {
        let record = world.arbiter.get_record(*index).expect("every match has started");
        world.find_members(record).iter().any(|slot| is_failing(world.slots[*slot].host))
    });
    unaffected = unaffected.into_iter().step_by(UNAFFECTED_SAMPLE_INTERVAL).collect();
    let measured = [&affected[..], &unaffected[..]].concat();
    for match_index in &measured {
        toggle_ticks(&mut world, *match_index);
        world.add_player(*match_index);
    }
    wait_for_matches(&mut world, measured.clone(), |world, index| {
        world.players[world.matches[index].players[0]].history.update_count > 0
    })?;
    world.run_until(world.now + PLAY_DURATION)?;

    let (failed_at, [_, earlier_request_count]) = (world.now, count_traffic(&world));
    (0..host_count).filter(|host| is_failing(*host)).for_each(|host| world.crash_host(host));
    world.note_disturbance(failed_at);
    if options.loses_arbiter_leader {
        world.stop_arbiter(failed_at + ELECTION_DURATION);
    }
    wait_for_matches(&mut world, measured.clone(), |world, index| {
        let player = &world.players[world.matches[index].players[0]];
        player.history.updated_at > failed_at + POLL_INTERVAL
    })?;
    let survivor_count = (0..host_count).filter(|host| !is_failing(*host)).count();
    let repair_request_count = count_traffic(&world)[1] - earlier_request_count;
    let [affected_freezes, unaffected_freezes] = [affected, unaffected].map(|matches| {
        let players = matches.iter().map(|index| &world.players[world.matches[*index].players[0]]);
        let mut freezes: Vec<_> = players.map(|player| player.history.longest_gap).collect();
        freezes.sort_unstable();
        freezes
    });

    for match_index in measured {
        toggle_ticks(&mut world, match_index);
        world.close_player(world.matches[match_index].players[0]);
    }
    wait_for_matches(&mut world, all_matches.collect(), is_staged)?;
    Ok(FleetReport {
        match_count: world.matches.len(),
        affected_freezes,
        unaffected_freezes,
        reconfiguration_count: world.count_reconfigurations(),
        restaging_time: world.now - failed_at,
        partner_counts,
        heartbeat_rate,
        arbiter_request_rate,
        repair_request_count: repair_request_count as f64 / survivor_count as f64,
    })
}

fn create_scenario(options: &FleetOptions) -> Scenario {
    let host_count = usize::from(options.host_count);
    let (memory_mebibytes, changing_mebibytes, step_duration) = match options.profile {
        Profile::Full => (32, 2, 100 * MICROSECOND),
        Profile::Large => (256, 8, 2 * MILLISECOND),
    };
    let match_count = host_count * MATCHES_PER_HOST;
    let create_plan = |index: usize| MatchPlan {
        start_at: Some(100 * MILLISECOND + START_INTERVAL * index as u64),
        player_count: 0,
        is_ticking: false,
        step_duration,
        memory_bytes: memory_mebibytes * MEBIBYTE,
        changing_bytes: changing_mebibytes * MEBIBYTE,
        ..MatchPlan::default()
    };
    let cluster = Cluster {
        host_count,
        rack_count: host_count.min(MAX_RACK_COUNT),
        link_bytes_per_second: UNLIMITED_BYTES_PER_SECOND,
        ..Cluster::default()
    };
    let matches = (0..match_count).map(create_plan).collect();
    Scenario { seed: options.seed, cluster, matches, faults: Vec::new(), defect: None }
}

/// Returns the heartbeats and the arbiter requests of all hosts so far.
fn count_traffic(world: &World) -> [u64; 2] {
    world.hosts.iter().fold([0, 0], |[heartbeat_count, request_count], host| {
        [heartbeat_count + host.sent_heartbeat_count, request_count + host.arbiter_request_count]
    })
}

/// Starts or stops the ticks of a match, at a random phase.
fn toggle_ticks(world: &mut World, match_index: usize) {
    let record = world.arbiter.get_record(match_index).expect("every match has started");
    let [primary, _] = world.find_members(record);
    let time = world.now + world.random.u64(..world.matches[match_index].plan.tick_interval);
    let command = SignalCommand { id: SignalId(time), number: TICK_SIGNAL };
    world.schedule_event(time, primary, ReplicaEvent::Signal(command));
}

/// Returns whether the match is protected, and its backup knows of a staged spare on a live host.
fn is_staged(world: &World, match_index: usize) -> bool {
    let Some(record) = world.arbiter.get_record(match_index) else { return false };
    let [primary, _] = world.find_members(record);
    world.slots[primary].replica.as_ref().is_some_and(|replica| {
        let spare_host = replica.get_spare().map(|spare| &spare.host);
        replica.is_protected()
            && replica.is_spare_settled()
            && spare_host.is_some_and(|host| {
                world.hosts[get_address_index(host.peer_address)].agent.is_some()
            })
    })
}

/// Runs until `condition` has held for each of `matches`.
fn wait_for_matches(
    world: &mut World,
    mut matches: Vec<usize>,
    condition: impl Fn(&World, usize) -> bool,
) -> Result<(), Violation> {
    let deadline = world.now + RECOVERY_TIMEOUT;
    loop {
        matches.retain(|index| !condition(world, *index));
        let Some(first_index) = matches.first() else { return Ok(()) };
        if world.now >= deadline {
            let message = format!("{} matches are overdue, such as {first_index}", matches.len());
            world.report_violation(Property::Recovery, message);
        }
        world.run_until(world.now + POLL_INTERVAL)?;
    }
}
