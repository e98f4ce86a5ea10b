//! Balance among matches of four members, whose former primary is the second spare after a takeover.

use understudy_core::placement::Purpose;
use understudy_protocol::records::{CpuLoad, HostLoad};

use crate::fleet::Match;
use crate::workload::Workload;

const MATCHES_PER_HOST: u32 = 150;

/// Second spares count once they are half as many as the other members, whose mean is three for each match.
const MAX_MEMBER_COUNT: u32 = MATCHES_PER_HOST * 3 * 3 / 2;

fn create_loaded_workload(host_count: usize) -> Workload {
    let mut workload = Workload::with_racks(host_count, host_count, host_count, host_count, 1);
    workload.start_matches(host_count * MATCHES_PER_HOST as usize, 100);
    let fleet = &mut workload.fleet;
    for Match { primary, backup, spare, .. } in fleet.matches.clone() {
        let members = [primary, backup, spare.unwrap()];
        let host = fleet.choose_host(primary, Purpose::SecondSpare, &members).unwrap();
        fleet.second_spares.push(host);
    }
    workload.run_rebalancer(60);
    (workload.role_change_count, workload.copy_count) = (0, 0);
    workload
}

/// Replaces each primary on `host` by its backup, as after a false verdict.
fn depose_primaries(workload: &mut Workload, host: usize) {
    let fleet = &mut workload.fleet;
    for (placed, second_spare) in fleet.matches.iter_mut().zip(&mut fleet.second_spares) {
        if placed.primary == host {
            (placed.primary, placed.backup) = (placed.backup, placed.spare.unwrap());
            placed.spare = Some(std::mem::replace(second_spare, host));
        }
    }
}

fn count_members(load: HostLoad) -> u32 {
    load.primary_count + load.backup_count + load.spare_count + load.second_spare_count
}

#[test]
fn host_regains_its_primaries_by_changes_of_roles_and_gets_few_further_processes() {
    for host_count in [4, 12] {
        let mut workload = create_loaded_workload(host_count);
        for round in 0..3 {
            depose_primaries(&mut workload, 0);
            workload.run_rebalancer(40);
            let load = workload.fleet.compute_loads()[0];
            let Workload { role_change_count, copy_count, .. } = workload;
            let label = format!(
                "{host_count} hosts, round {round}, {role_change_count} role changes, \
                 {copy_count} copies: {load:?}"
            );
            println!("{label}");
            assert!(workload.fleet.measure_imbalance(|it| it.primary_count) <= 0.1, "{label}");
            assert!(count_members(load) <= MAX_MEMBER_COUNT, "{label}");
        }
    }
}

/// The rebalancer gives no traffic of players to a host at a higher level of CPU.
#[test]
fn host_that_can_take_no_primaries_gets_few_further_processes_and_backups() {
    let mut workload = create_loaded_workload(12);
    let fleet = &mut workload.fleet;
    fleet.idle_cpu.fill(CpuLoad {
        capacity_millicores: 4_000,
        shard_count: 2,
        ..CpuLoad::default()
    });
    fleet.idle_cpu[0].unavailable_millicores = 2_000;
    fleet.matches.iter_mut().for_each(|placed| placed.cpu.shard_millicores = 1);
    depose_primaries(&mut workload, 0);
    workload.run_rebalancer(120);
    let load = workload.fleet.compute_loads()[0];
    assert_eq!(load.primary_count, 0);
    assert!(count_members(load) <= MAX_MEMBER_COUNT, "{load:?}");
    assert!(load.backup_count * 3 <= MATCHES_PER_HOST * 5, "{load:?}");
}
