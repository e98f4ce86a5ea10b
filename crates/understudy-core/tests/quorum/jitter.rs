//! The messages and the changes of the backup that late answers cause.

use understudy_protocol::ids::ReplicaId;

use crate::cluster::{Cluster, Parameters};
use crate::driver::TICK_INTERVAL;
use crate::faults::Fault;
use crate::network::{MILLISECOND, SECOND};
use crate::scenarios::{get_record, inject_fault, run_scenario, wait_until_settled};

fn get_backup(cluster: &Cluster) -> Option<ReplicaId> {
    cluster.find_primary().unwrap().node.get_backup()
}

#[test]
fn jitter_on_all_paths_causes_few_further_messages() {
    let count_datagrams = |jitter| {
        let mut cluster = Cluster::new(1, Parameters { jitter, ..Parameters::default() });
        wait_until_settled(&mut cluster, 5 * SECOND);
        cluster.run_for(2 * SECOND);
        cluster.datagram_count = 0;
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.checker.violation, None);
        cluster.datagram_count
    };
    let (quiet_count, count) = (count_datagrams(0), count_datagrams(8 * MILLISECOND));
    // A timeout that ignores the jitter causes 41% more.
    assert!(count * 100 <= quiet_count * 120, "{count} datagrams against {quiet_count}");
}

#[test]
fn a_retained_backup_loses_its_role_only_while_it_is_often_late() {
    run_scenario(4, |cluster| {
        cluster.replicas.iter_mut().for_each(|it| it.node.set_backup_retention(true));
        cluster.run_for(SECOND);
        let backup = get_backup(cluster);
        for _ in 0..5 {
            inject_fault(cluster, 1, Fault::Starvation(10 * MILLISECOND), TICK_INTERVAL);
            cluster.run_for(SECOND);
            assert_eq!(get_backup(cluster), backup);
        }
        inject_fault(cluster, 1, Fault::Starvation(10 * MILLISECOND), 2 * SECOND);
        cluster.run_for(12 * TICK_INTERVAL);
        assert_ne!(get_backup(cluster), backup);
        cluster.run_for(9 * SECOND);
        assert_ne!(get_backup(cluster), backup);
        cluster.run_for(2 * SECOND);
        assert_eq!(get_backup(cluster), Some(get_record(cluster).members[1].replica));
        let freeze = cluster.checker.measure_freeze(cluster.now);
        assert!(freeze <= TICK_INTERVAL + 5 * MILLISECOND, "the freeze is {freeze} ns");
    });
}
