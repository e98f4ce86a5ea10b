//! Compares copysets with random member sets, for 60,000 matches on 400 hosts in 20 racks and 3 zones.
//! journal/zones-and-copysets.md has the results.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use understudy_core::placement::cells::assign_cells;
use understudy_core::placement::planner::choose_next_host;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, MAX_MEMBER_COUNT};

const HOST_COUNT: usize = 400;
const RACK_COUNT: usize = 20;
const ZONE_COUNT: usize = 3;
const MATCH_COUNT: usize = 60_000;
/// The number of random sets of which a match takes the least loaded.
const SAMPLE_COUNT: usize = 4;

/// The indexes of the hosts of one match, the primary first.
type MemberSet = Vec<usize>;

#[derive(Debug, Clone, Copy)]
enum Policy {
    RandomInFleet,
    RandomInCell,
    /// Each cell is divided into sets this many times.
    Copysets(usize),
}

fn create_host(index: usize) -> HostIdentity {
    let (address, rack_index) = (([192, 0, 2, 1], index as u16).into(), index % RACK_COUNT);
    HostIdentity {
        agent: AgentId(index as u64),
        name: format!("host-{index}"),
        rack: format!("rack-{rack_index}"),
        zone: Some(format!("zone-{}", rack_index % ZONE_COUNT)),
        peer_address: address,
        player_address: address,
    }
}

fn choose_set(primary: &HostIdentity, hosts: &[&HostIdentity]) -> MemberSet {
    let mut members = vec![primary];
    for _ in 1..MAX_MEMBER_COUNT {
        members.extend(choose_next_host(hosts, &members));
    }
    members.iter().map(|host| host.agent.0 as usize).collect()
}

/// Returns sets that contain each host of `cell` at least `division_count` times.
fn create_copysets(
    cell: &[&HostIdentity],
    division_count: usize,
    random: &mut Rng,
) -> Vec<MemberSet> {
    let (mut sets, mut use_counts, mut hosts) = (Vec::new(), [0; HOST_COUNT], cell.to_vec());
    loop {
        random.shuffle(&mut hosts);
        hosts.sort_by_key(|host| use_counts[host.agent.0 as usize]);
        if use_counts[hosts[0].agent.0 as usize] >= division_count {
            return sets;
        }
        let set = choose_set(hosts[0], &hosts);
        set.iter().for_each(|host| use_counts[*host] += 1);
        sets.push(set);
    }
}

fn place_matches(policy: Policy, hosts: &[&HostIdentity], random: &mut Rng) -> Vec<MemberSet> {
    let cell_indexes = assign_cells(hosts);
    let mut cells: BTreeMap<usize, Vec<&HostIdentity>> = BTreeMap::new();
    for (host, index) in hosts.iter().zip(&cell_indexes) {
        cells.entry(*index).or_default().push(host);
    }
    let division_count = if let Policy::Copysets(count) = policy { count } else { 0 };
    let copysets: Vec<_> =
        cells.values().flat_map(|cell| create_copysets(cell, division_count, random)).collect();
    let mut copy_counts = [0; HOST_COUNT];
    let place_match = |match_index| {
        let primary = match_index % HOST_COUNT;
        let own_sets: Vec<_> = copysets.iter().filter(|set| set.contains(&primary)).collect();
        let draw_set = |_| {
            let mut candidates = match policy {
                Policy::Copysets(_) => {
                    own_sets[random.usize(..own_sets.len())].iter().map(|it| hosts[*it]).collect()
                }
                Policy::RandomInCell => cells[&cell_indexes[primary]].clone(),
                Policy::RandomInFleet => hosts.to_vec(),
            };
            random.shuffle(&mut candidates);
            choose_set(hosts[primary], &candidates)
        };
        let sum_copies = |set: &MemberSet| set.iter().map(|it| copy_counts[*it]).sum::<usize>();
        let set = (0..SAMPLE_COUNT).map(draw_set).min_by_key(sum_copies).expect("it has samples");
        set.iter().for_each(|host| copy_counts[*host] += 1);
        set
    };
    (0..MATCH_COUNT).map(place_match).collect()
}

fn count_items<Item: Ord>(items: impl IntoIterator<Item = Item>) -> BTreeMap<Item, usize> {
    let mut counts = BTreeMap::new();
    items.into_iter().for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

fn find_largest_count<Item: Ord>(items: impl IntoIterator<Item = Item>) -> usize {
    count_items(items).into_values().max().unwrap_or(0)
}

/// Returns the share of all triples of domains whose loss takes three members of some match, and the
/// mean number of matches that such a triple takes. Host `i` is in domain `i % domain_count`.
fn measure_triples(matches: &[MemberSet], domain_count: usize) -> (f64, f64) {
    let list_triples = |set: &MemberSet| {
        let domains: BTreeSet<_> = set.iter().map(|host| host % domain_count).collect();
        assert_eq!(domains.len(), MAX_MEMBER_COUNT, "{set:?} shares a rack");
        let omit_domain = |omitted: &usize| &domains - &BTreeSet::from([*omitted]);
        domains.iter().map(omit_domain).collect::<Vec<_>>()
    };
    let fatal_count = count_items(matches.iter().flat_map(list_triples)).len() as f64;
    let triple_count = domain_count * (domain_count - 1) * (domain_count - 2) / 6;
    (fatal_count / triple_count as f64, (matches.len() * MAX_MEMBER_COUNT) as f64 / fatal_count)
}

fn main() {
    let hosts: Vec<_> = (0..HOST_COUNT).map(create_host).collect();
    let hosts: Vec<_> = hosts.iter().collect();
    println!(
        "| Policy | Sets | Fatal host triples | Lost with one | Fatal rack triples | Lost with one \
         | Copies on a host | Most takeovers on one host | Most copies from one host |"
    );
    let policies = [1, 2, 4, 8, 16].map(Policy::Copysets);
    for policy in [Policy::RandomInFleet, Policy::RandomInCell].into_iter().chain(policies) {
        let matches = place_matches(policy, &hosts, &mut Rng::with_seed(1));
        let sets = count_items(matches.iter().map(BTreeSet::from_iter));
        let [(host_share, host_loss), (rack_share, rack_loss)] =
            [HOST_COUNT, RACK_COUNT].map(|count| measure_triples(&matches, count));
        let copy_counts = count_items(matches.iter().flatten());
        let [min_count, max_count] = [copy_counts.values().min(), copy_counts.values().max()]
            .map(|count| count.copied().unwrap_or(0));
        // When a host dies, each backup takes over, and each new primary sends one copy.
        let takeover_count = find_largest_count(matches.iter().map(|set| (set[0], set[1])));
        let sent_count = find_largest_count(
            matches
                .iter()
                .flat_map(|set| set.iter().map(|dead| (dead, set[usize::from(*dead == set[0])]))),
        );
        println!(
            "| {policy:?} | {} | {:.4}% | {host_loss:.1} | {:.0}% | {rack_loss:.0} | {min_count} to \
             {max_count} | {takeover_count} | {sent_count} |",
            sets.len(),
            100.0 * host_share,
            100.0 * rack_share,
        );
    }
}
