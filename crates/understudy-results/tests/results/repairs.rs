//! The reconciler beside copies that are damaged or differ, and hosts that fail.

use understudy_protocol::records::{MatchEnd, MatchRecord};
use understudy_results::{DamagedArchive, Goal, Survey};

use super::reconciler::{
    Host, LENGTH, TestCluster, create_end, create_exporter, create_host, create_prefix,
    create_record,
};

fn store_manifest(record: &mut MatchRecord, survey: &Survey) {
    let end = record.end.as_mut().unwrap();
    end.manifest = Some(Box::new(survey.create_manifest().unwrap()));
}

fn list_copy_hosts(survey: &Survey) -> Vec<String> {
    let mut names = survey.create_report(true).copy_hosts;
    names.sort();
    names
}

fn create_drifted_hosts(drifts: &[bool]) -> Vec<Host> {
    let create_member = |(index, has_drifted): (u64, &bool)| Host {
        has_drifted: *has_drifted,
        ..create_exporter(index, Some("files"))
    };
    (0..).zip(drifts).map(create_member).collect()
}

#[test]
fn the_members_choose_between_streams_whichever_host_answers_first() {
    // Without a majority, the first member decides.
    let cases: [(&[bool], bool); 3] =
        [(&[true, false, false], true), (&[false, false, true], true), (&[false, true], false)];
    for (drifts, has_majority) in cases {
        for first_index in 0..drifts.len() {
            let cluster = TestCluster::new(create_drifted_hosts(drifts));
            let record = create_record(drifts.len() as u64, create_end(LENGTH, None));
            let survey = cluster.reconcile_from(first_index, &record, Goal::Replicate);
            assert_eq!(cluster.count_hosts(|it| it.has_drifted), 0, "{drifts:?} {first_index}");
            assert_eq!(survey.compare_executions(), Some(has_majority));
        }
    }
}

#[test]
fn a_stream_is_not_replaced_while_an_absent_member_could_change_the_choice() {
    let mut hosts = create_drifted_hosts(&[true, false, false]);
    hosts[2].is_down = true;
    let (cluster, record) = (TestCluster::new(hosts), create_record(3, create_end(LENGTH, None)));
    assert_eq!(cluster.reconcile(&record, Goal::Replicate).create_manifest(), None);
    assert_eq!(cluster.count_hosts(|it| it.has_drifted), 1);
}

#[test]
fn a_stream_is_replaced_only_against_the_manifest_if_other_hosts_make_a_quorum() {
    let mut hosts = create_drifted_hosts(&[false, true, false]);
    hosts.push(Host::default());
    let cluster = TestCluster::new(hosts);
    let mut record = create_record(3, create_end(LENGTH, None));
    let survey = cluster.reconcile(&record, Goal::Replicate);
    assert_eq!(cluster.count_hosts(|it| it.has_drifted), 1);
    store_manifest(&mut record, &survey);
    cluster.reconcile(&record, Goal::Replicate);
    assert_eq!(cluster.count_hosts(|it| it.has_drifted), 0);
}

#[test]
fn the_files_of_the_primary_win_a_tie_whichever_host_answers_first() {
    for first_index in 0..2 {
        let hosts = [create_exporter(0, Some("primary")), create_exporter(1, Some("backup"))];
        let record = create_record(2, create_end(LENGTH, None));
        let survey = TestCluster::new(hosts).reconcile_from(first_index, &record, Goal::ServeFiles);
        assert_eq!(survey.create_manifest().unwrap().files.unwrap().hash, "primary");
        assert_eq!(survey.compare_executions(), Some(false));
    }
}

#[test]
fn two_members_that_return_outvote_the_unverified_files_of_a_manifest() {
    let hashes = ["damaged", "intact", "intact"];
    let mut hosts: Vec<_> =
        (0..).zip(hashes).map(|(id, it)| create_exporter(id, Some(it))).collect();
    hosts[1..].iter_mut().for_each(|host| host.is_down = true);
    hosts.resize(5, Host::default());
    let cluster = TestCluster::new(hosts);
    let mut record = create_record(3, create_end(LENGTH, None));
    let survey = cluster.reconcile(&record, Goal::Replicate);
    assert!(survey.create_manifest().unwrap().has_unverified_files);
    store_manifest(&mut record, &survey);

    cluster.0.lock().unwrap().values_mut().for_each(|host| host.is_down = false);
    let survey = cluster.reconcile(&record, Goal::ServeFiles);
    let manifest = survey.create_manifest().unwrap();
    assert_eq!((&*manifest.files.unwrap().hash, manifest.has_unverified_files), ("intact", false));
    assert_eq!(survey.compare_executions(), Some(true));
}

#[test]
fn damaged_archives_are_repaired_exactly_if_they_have_all_chunks_together() {
    for (second_range, expected_gap) in [(3..10, None), (6..10, Some(4..6))] {
        let hosts = (0..).zip([0..4, second_range]).map(|(replica, range)| {
            let mut host = create_exporter(replica, Some("files"));
            let mut archive = host.inventory.archives.remove(0);
            archive.digest.length = 10;
            let readable = std::iter::once(range).collect();
            host.inventory.damaged_archives.push(DamagedArchive { archive, readable });
            host
        });
        let cluster = TestCluster::new(hosts);
        let survey =
            cluster.reconcile(&create_record(2, create_end(LENGTH, None)), Goal::Replicate);
        assert_eq!(survey.find_archive_gap(&survey.find_archive().unwrap()), expected_gap);
        let repaired_count = cluster.count_hosts(|it| !it.inventory.archives.is_empty());
        assert_eq!(repaired_count, if expected_gap.is_none() { 2 } else { 0 });
    }
}

#[test]
fn the_copy_on_an_unusable_host_is_replaced() {
    let mut hosts = create_drifted_hosts(&[false; 2]);
    hosts.push(Host::default());
    let (cluster, record) = (TestCluster::new(hosts), create_record(2, create_end(LENGTH, None)));
    assert_eq!(list_copy_hosts(&cluster.reconcile(&record, Goal::Replicate)), ["host-0", "host-1"]);
    cluster.0.lock().unwrap().get_mut("host-0").unwrap().inventory.is_unusable = true;
    assert_eq!(list_copy_hosts(&cluster.reconcile(&record, Goal::Replicate)), ["host-1", "host-2"]);
}

#[test]
fn repeated_attempts_reach_the_one_host_with_room() {
    let mut hosts = vec![Host { has_failed_disk: true, ..Host::default() }; 14];
    // That host is the nearest, and so the last choice.
    (hosts[0], hosts[2]) = (create_host(create_prefix(LENGTH), Some(0)), Host::default());
    let (cluster, record) = (TestCluster::new(hosts), create_record(2, create_end(LENGTH, None)));
    let surveys = [(); 3].map(|()| cluster.reconcile(&record, Goal::Replicate));
    assert_eq!(list_copy_hosts(&surveys[2]), ["host-0", "host-2"]);
}

#[test]
fn the_repair_of_a_lost_match_with_a_manifest_asks_only_its_holders() {
    let mut hosts = vec![Host::default(); 20];
    hosts[..2].fill(create_host(create_prefix(LENGTH), None));
    let end = create_end(LENGTH, None).map(|end| MatchEnd { artifact_lengths: None, ..end });
    let (cluster, mut record) = (TestCluster::new(hosts), create_record(2, end));
    let survey = cluster.reconcile(&record, Goal::Replicate);
    store_manifest(&mut record, &survey);
    record.end.as_mut().unwrap().copy_hosts = list_copy_hosts(&survey).split_off(2);
    assert_eq!(cluster.reconcile(&record, Goal::Replicate).list_inventories().count(), 3);
}
