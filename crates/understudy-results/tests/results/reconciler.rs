//! The reconciler on hosts that are only data, with two to four members.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

use futures_util::FutureExt;
use serde_json::json;
use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::{
    HostIdentity, MatchEnd, MatchOutcome, MatchRecord, Member, ResultDigest,
};
use understudy_protocol::time::WallTime;
use understudy_results::{
    Archive, ArchiveOrigin, ByteRanges, Candidate, Cluster, Goal, HostError, Inventory, Order,
    Stream, StreamEnd, Survey, Task, list_holders, reconcile_copies,
};

pub const LENGTH: u64 = 100;

#[derive(Default, Clone)]
pub struct Host {
    pub inventory: Inventory,
    pub is_down: bool,
    pub has_failed_disk: bool,
    /// Stands for console bytes that differ from those of the other hosts.
    pub has_drifted: bool,
    pub failed_at: Option<Instant>,
}

pub struct TestCluster(pub Mutex<BTreeMap<String, Host>>);

impl Cluster for TestCluster {
    async fn send_order(&self, name: &str, order: &Order) -> Result<Inventory, HostError> {
        let mut hosts = self.0.lock().unwrap();
        let sources: Vec<_> =
            order.sources.iter().map(|(name, it)| (it, hosts[name].has_drifted)).collect();
        let host = hosts.get_mut(name).unwrap();
        if host.is_down {
            return Err(HostError { message: format!("{name} is down"), is_permanent: false });
        }
        let stream = &mut host.inventory.streams[0];
        stream.saved_length = stream.saved_length.max(order.saved_lengths[0]);
        if host.has_failed_disk && order.has_work() {
            host.failed_at = Some(Instant::now());
        }
        if !host.has_failed_disk {
            if order.discarded_streams[0] {
                (stream.stored, stream.synced, host.has_drifted) = Default::default();
            }
            for (source, has_drifted) in sources {
                let ranges = &(&source.streams[0].stored & &order.ranges[0]) | &stream.stored;
                host.has_drifted |= has_drifted && ranges != stream.stored;
                stream.stored = ranges;
            }
            if !order.ranges[0].is_empty() {
                stream.synced = stream.stored.clone();
            }
            host.inventory
                .archives
                .extend(order.archive.clone().filter(|_| order.should_store_archive));
        }
        stream.length = stream.length.max(stream.stored.last().map_or(0, |range| range.end));
        if let Some([length, _]) = order.digest_lengths {
            let is_whole = stream.stored.gaps(&(0..length)).next().is_none();
            stream.digest =
                is_whole.then(|| ResultDigest { length, hash: host.has_drifted.to_string() });
            host.inventory.streams[1].digest =
                Some(ResultDigest { length: 0, hash: "empty".into() });
        }
        Ok(host.inventory.clone())
    }

    async fn list_candidates(&self) -> Result<Vec<Candidate>, String> {
        let describe_host = |(name, host): (&String, &Host)| Candidate {
            host: create_identity(name),
            is_degraded: false,
            failed_at: host.failed_at,
            accepts_copies: !host.is_down,
            is_draining: host.inventory.is_draining,
        };
        Ok(self.0.lock().unwrap().iter().map(describe_host).collect())
    }
}

impl TestCluster {
    pub fn new(hosts: impl IntoIterator<Item = Host>) -> Self {
        Self(Mutex::new(
            hosts
                .into_iter()
                .enumerate()
                .map(|(index, it)| (format!("host-{index}"), it))
                .collect(),
        ))
    }

    pub fn reconcile(&self, record: &MatchRecord, goal: Goal<'_>) -> Survey {
        self.reconcile_from(0, record, goal)
    }

    /// Runs the reconciler on the holder with `first_index`, which asks itself first.
    pub fn reconcile_from(
        &self,
        first_index: usize,
        record: &MatchRecord,
        goal: Goal<'_>,
    ) -> Survey {
        let (quorum, mut first_hosts) =
            (record.list_members().count().min(3), Vec::from_iter(list_holders(record).cloned()));
        first_hosts.rotate_left(first_index);
        let is_end_recent = record.end.as_ref().is_some_and(|end| end.ended_at != WallTime(0));
        let task =
            Task { record, goal, quorum, is_end_recent, first_hosts, spare_hosts: Vec::new() };
        reconcile_copies(self, task).now_or_never().unwrap()
    }

    pub fn count_hosts(&self, predicate: impl Fn(&Host) -> bool) -> usize {
        self.0.lock().unwrap().values().filter(|host| predicate(host)).count()
    }
}

/// Hosts 0 to 3 are in one rack, 4 in another of that zone, and the rest in a rack of another zone.
pub fn create_identity(name: &str) -> HostIdentity {
    let (rack, zone) = match name {
        "host-0" | "host-1" | "host-2" | "host-3" => ("rack-1", "zone-1"),
        "host-4" => ("rack-2", "zone-1"),
        _ => ("rack-3", "zone-2"),
    };
    let fields = json!({"agent": 1, "name": name, "rack": rack, "zone": zone,
        "peer_address": "127.0.0.1:1", "player_address": "127.0.0.1:2"});
    serde_json::from_value(fields).unwrap()
}

fn create_member(index: u64) -> Member {
    Member { replica: ReplicaId(index), host: create_identity(&format!("host-{index}")) }
}

pub fn create_record(member_count: u64, end: Option<MatchEnd>) -> MatchRecord {
    let descriptor = json!([1, "one", [], {}, "", 0, false, false, 0]);
    let (primary, backup) = (create_member(0), create_member(1));
    let fields = json!({"descriptor": descriptor, "epoch": 1, "primary": primary, "backup": backup,
        "cause": "start", "drift_count": 0, "preemption_count": 0, "end": end});
    let mut record: MatchRecord = serde_json::from_value(fields).unwrap();
    record.set_members((0..member_count).map(create_member));
    record.descriptor.copy_count = Some(member_count as u8);
    record
}

pub fn create_end(length: u64, final_replica: Option<u64>) -> Option<MatchEnd> {
    let end = MatchEnd::new(MatchOutcome::Ended(ExitStatus::Exited(0)), WallTime(0));
    Some(MatchEnd {
        artifact_lengths: Some([length, 0]),
        final_replica: final_replica.map(ReplicaId),
        ..end
    })
}

/// Returns a host with unsynced `ranges` of the output, and the archive of `replica`.
pub fn create_host(ranges: ByteRanges, replica: Option<u64>) -> Host {
    let mut host = Host::default();
    let length = ranges.last().map_or(0, |range| range.end);
    host.inventory.streams[0].stored = ranges;
    host.inventory.archives.extend(replica.map(|replica| Archive {
        origin: ArchiveOrigin::Replica(ReplicaId(replica)),
        stream_lengths: [length, 0],
        digest: ResultDigest { length: 1, hash: format!("files-{replica}") },
        is_imported: false,
    }));
    host
}

pub fn create_prefix(length: u64) -> ByteRanges {
    std::iter::once(0..length).collect()
}

#[test]
fn a_byte_is_saved_exactly_if_a_quorum_of_disks_can_sync_it() {
    for seed in 0..3000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (member_count, is_over) = (random.u64(2..=4), random.bool());
        let create_random_host = |index| {
            let ranges = (0..random.u8(..3)).map(|_| random.u64(..LENGTH)).collect::<Vec<_>>();
            let ranges =
                ranges.into_iter().map(|start| start.saturating_sub(40)..LENGTH.min(start + 40));
            let is_member = index < member_count;
            let mut host = create_host(ranges.collect(), (is_member && is_over).then_some(index));
            (host.is_down, host.has_failed_disk) = (random.u8(..5) == 0, random.u8(..5) == 0);
            host.inventory.has_member = is_member && !is_over;
            host
        };
        let cluster = TestCluster::new((0..6).map(create_random_host));
        // Two disks are enough only while no third host is up.
        let quorum =
            (member_count.min(3) as usize).min(cluster.count_hosts(|it| !it.is_down).max(2));
        let record = create_record(member_count, create_end(LENGTH, None).filter(|_| is_over));
        let survey = cluster.reconcile(
            &record,
            [Goal::Replicate, Goal::ServeStream(Stream::Console, 0, StreamEnd::Optional)]
                [seed as usize % 2],
        );

        let (saved_length, available) = (
            survey.get_saved_length(Stream::Console),
            survey.list_available_ranges(Stream::Console),
        );
        for offset in (0..saved_length).filter(|offset| available.contains(offset)) {
            let copy_count =
                cluster.count_hosts(|it| it.inventory.streams[0].synced.contains(&offset));
            assert!(copy_count >= quorum, "seed {seed}: offset {offset} has {copy_count} copies");
        }
        if cluster.count_hosts(|it| !it.is_down && !it.has_failed_disk) >= quorum {
            assert!(survey.has_reached_quorum() || available.is_empty(), "seed {seed}");
            assert!(saved_length > 0 || available.is_empty(), "seed {seed}");
        }
        if let Some(Ok(digest)) = survey.create_manifest().map(|manifest| manifest.files) {
            let copy_count = cluster
                .count_hosts(|it| it.inventory.archives.iter().any(|it| it.digest == digest));
            assert!(copy_count >= quorum, "seed {seed}");
        }
    }
}

#[test]
fn one_host_serves_what_was_saved_and_nothing_after_it() {
    let create_member = |_| {
        let mut host = create_host(create_prefix(50), None);
        host.inventory.has_member = true;
        host
    };
    let (cluster, record) = (TestCluster::new((0..4).map(create_member)), create_record(4, None));
    let read_saved_length = || {
        cluster
            .reconcile(&record, Goal::ServeStream(Stream::Console, 0, StreamEnd::Optional))
            .get_saved_length(Stream::Console)
    };
    assert_eq!(read_saved_length(), 50);
    for (name, host) in cluster.0.lock().unwrap().iter_mut() {
        (host.inventory.streams[0].stored, host.is_down) =
            (create_prefix(LENGTH), name != "host-3");
    }
    assert_eq!(read_saved_length(), 50);
}

/// Each host may lag, be down or have a failed disk at each read, and the members change in between.
#[test]
fn a_whole_read_of_a_running_match_is_no_shorter_than_an_earlier_one() {
    let mut whole_count = 0;
    for seed in 0..2_000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (cluster, mut served_length) = (TestCluster::new(vec![Host::default(); 6]), 0);
        let mut indexes = [0, 1, 2, 3, 4, 5];
        for epoch in 1..6 {
            let (released_length, member_count) = (10 * epoch, random.usize(2..=4));
            random.shuffle(&mut indexes);
            let mut record = create_record(2, None);
            record.epoch = Epoch(epoch);
            record.set_members(indexes[..member_count].iter().map(|index| create_member(*index)));
            for (rank, index) in indexes.iter().enumerate() {
                let mut hosts = cluster.0.lock().unwrap();
                let host = hosts.get_mut(&format!("host-{index}")).unwrap();
                (host.is_down, host.has_failed_disk) = (random.u8(..3) == 0, random.u8(..8) == 0);
                // A deposed primary may not know of its successor.
                let is_current = rank == 0 && random.bool();
                let (inventory, is_member) = (&mut host.inventory, rank < member_count);
                inventory.primary_epoch =
                    is_current.then_some(record.epoch).or(inventory.primary_epoch);
                inventory.has_member = is_member;
                let length =
                    if is_current { released_length } else { random.u64(1..released_length) };
                if is_member {
                    inventory.streams[0].stored.insert(0..length);
                }
            }
            let goal = Goal::ServeStream(Stream::Console, 0, StreamEnd::Required);
            let survey = cluster.reconcile(&record, goal);
            if survey.has_served_lengths() {
                let length = survey.get_queried_length(Stream::Console);
                assert!(length >= served_length, "seed {seed}: {length} after {served_length}");
                whole_count += 1;
            }
            served_length = served_length.max(survey.get_saved_length(Stream::Console));
        }
    }
    assert!(whole_count > 5_000, "{whole_count}");
}

#[test]
fn the_manifest_has_the_output_and_the_files_of_the_final_replica() {
    let mut other = create_host(create_prefix(80), Some(0));
    other.has_drifted = true;
    let cluster =
        TestCluster::new([other, create_host(create_prefix(LENGTH), Some(1)), Host::default()]);
    let mut record = create_record(2, create_end(80, Some(1)));
    cluster.0.lock().unwrap().get_mut("host-1").unwrap().is_down = true;
    let survey = cluster.reconcile(&record, Goal::ServeFiles);
    assert_eq!((survey.find_final_lengths(), survey.create_manifest()), (None, None));

    cluster.0.lock().unwrap().get_mut("host-1").unwrap().is_down = false;
    let manifest = cluster.reconcile(&record, Goal::Replicate).create_manifest().unwrap();
    record.end.as_mut().unwrap().manifest = Some(Box::new(manifest.clone()));
    cluster.reconcile(&record, Goal::Replicate);
    assert_eq!((manifest.lengths[0], &*manifest.files.unwrap().hash), (LENGTH, "files-1"));
    assert_eq!(manifest.hashes[0].as_deref(), Some("false"));
    assert!(!cluster.0.lock().unwrap()["host-0"].has_drifted);
}

/// Returns a host whose member has exported the files `hash`, or else has yet to export any.
pub fn create_exporter(replica: u64, hash: Option<&str>) -> Host {
    let mut host = create_host(create_prefix(LENGTH), hash.map(|_| replica));
    host.inventory
        .archives
        .iter_mut()
        .zip(hash)
        .for_each(|(it, hash)| it.digest.hash = hash.into());
    host.inventory.has_member = hash.is_none();
    host
}

#[test]
fn the_files_of_a_stop_are_those_of_the_majority_or_else_unverified() {
    let (intact, damaged) = (Some("intact"), Some("damaged"));
    for (hashes, is_end_recent, expected) in [
        ([damaged, intact, intact], true, Some(("intact", false))),
        ([None, intact, intact], true, Some(("intact", false))),
        ([damaged, None, intact], true, None),
        ([damaged, None, intact], false, Some(("damaged", true))),
        ([intact, None, None], false, Some(("intact", true))),
    ] {
        let cluster = TestCluster::new((0..).zip(hashes).map(|(id, it)| create_exporter(id, it)));
        let end = create_end(LENGTH, Some(0)).map(|end| MatchEnd {
            final_state: Some(Default::default()),
            ended_at: WallTime(is_end_recent.into()),
            ..end
        });
        let manifest =
            cluster.reconcile(&create_record(3, end), Goal::ServeFiles).create_manifest();
        let actual = manifest
            .as_ref()
            .map(|it| (&*it.files.as_ref().unwrap().hash, it.has_unverified_files));
        assert_eq!(actual, expected, "{hashes:?}");
    }
}

#[test]
fn a_drain_counts_no_copy_on_a_draining_host() {
    let mut hosts = vec![create_host(create_prefix(LENGTH), Some(0)); 2];
    hosts.resize(6, Host::default());
    [0, 1, 2].into_iter().for_each(|index| hosts[index].inventory.is_draining = true);
    let cluster = TestCluster::new(hosts);
    let survey =
        cluster.reconcile(&create_record(2, create_end(LENGTH, None)), Goal::Drain("host-0"));
    let names: Vec<_> =
        survey.list_complete_hosts(None).into_iter().map(|(name, _)| name).collect();
    assert_eq!(names, ["host-3", "host-5"]);
}

#[test]
fn an_order_survives_its_encoding_and_an_empty_range_is_an_error() {
    let order = Order { ranges: [create_prefix(5), ByteRanges::new()], ..Order::default() };
    assert_eq!(serde_json::from_value::<Order>(json!(order)).unwrap(), order);
    let error = serde_json::from_value::<Order>(json!({"ranges": [[[5, 5]], []]})).unwrap_err();
    assert_eq!(error.to_string(), "the range 5..5 is empty");
}

#[test]
fn an_offset_beyond_the_end_has_no_gap_and_no_source() {
    let cluster = TestCluster::new(vec![create_host(create_prefix(LENGTH), Some(0)); 2]);
    for offset in [LENGTH, LENGTH + 1, u64::MAX] {
        let survey = cluster.reconcile(
            &create_record(2, create_end(LENGTH, None)),
            Goal::ServeStream(Stream::Console, offset, StreamEnd::Optional),
        );
        assert!(
            survey.find_gap(Stream::Console, offset).is_none()
                && survey.list_sources(Stream::Console, offset).is_empty()
        );
    }
}

#[test]
fn the_copies_of_an_ended_match_are_in_two_racks_and_zones_where_hosts_allow() {
    // The number of hosts, whether the disk of host-1 has failed, and the hosts that get a copy.
    let cases: [(usize, bool, &[&str]); 5] = [
        (4, false, &["host-0", "host-1"]),
        (4, true, &["host-0", "host-2"]),
        (5, true, &["host-0", "host-4"]),
        (7, true, &["host-0", "host-5"]),
        (7, false, &["host-0", "host-1", "host-5"]),
    ];
    for (host_count, has_failed_disk, expected) in cases {
        let mut hosts = vec![Host::default(); host_count];
        (hosts[0], hosts[1].has_failed_disk) =
            (create_host(create_prefix(LENGTH), Some(0)), has_failed_disk);
        let record = create_record(2, create_end(LENGTH, None));
        let survey = TestCluster::new(hosts).reconcile(&record, Goal::Replicate);
        let names: Vec<_> =
            survey.list_complete_hosts(None).into_iter().map(|(name, _)| name).collect();
        assert_eq!(names, expected);
    }
}

#[test]
fn a_match_that_ends_with_two_of_its_four_members_gets_a_third_copy_if_a_disk_takes_it() {
    for (has_failed_disk, expected_count) in [(false, 3), (true, 2)] {
        let mut hosts = vec![Host { has_failed_disk, ..Host::default() }; 4];
        hosts[..2].fill(create_host(create_prefix(LENGTH), Some(0)));
        let mut record = create_record(2, create_end(LENGTH, None));
        record.descriptor.copy_count = Some(4);
        let survey = TestCluster::new(hosts).reconcile(&record, Goal::Replicate);
        assert_eq!(survey.list_complete_hosts(None).len(), expected_count);
        assert!(survey.create_manifest().is_some());
    }
}

#[test]
fn the_record_of_a_lost_match_keeps_the_length_of_output_that_no_disk_has_taken() {
    const SYNCED_LENGTH: u64 = 10;
    for is_memory_lost in [false, true] {
        let mut host = Host { has_failed_disk: true, ..create_host(create_prefix(LENGTH), None) };
        host.inventory.streams[0].synced = create_prefix(SYNCED_LENGTH);
        let mut record = create_record(2, Some(MatchEnd::new(MatchOutcome::Lost, WallTime(0))));
        let survey = TestCluster::new(vec![host; 2]).reconcile(&record, Goal::ServeFiles);
        survey.update_end(record.end.as_mut().unwrap());
        assert!(record.end.as_ref().unwrap().has_unsaved_results());

        let host =
            create_host(create_prefix(if is_memory_lost { SYNCED_LENGTH } else { LENGTH }), None);
        let survey = TestCluster::new(vec![host; 2]).reconcile(&record, Goal::ServeFiles);
        assert_eq!(
            survey.find_gap(Stream::Console, 0),
            is_memory_lost.then_some(SYNCED_LENGTH..LENGTH)
        );
        let mut end = record.end.unwrap();
        survey.update_end(&mut end);
        assert_eq!((end.has_unsaved_results(), end.unsaved_lengths), (is_memory_lost, None));
        assert_eq!(end.manifest.unwrap().lengths, [LENGTH, 0]);
    }
}
