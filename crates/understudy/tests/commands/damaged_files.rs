//! A written file is damaged in the memory of one member, and no output shows it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use understudy_testing::{expect_success, wait_until};

use crate::support::{TIMEOUT, TestCluster};

/// Changes each `a-marker` in the memory of the process on `host`.
fn damage_marker(cluster: &TestCluster, host: &str) {
    let process_id = cluster.signal_process(host, Signal::CONT).as_raw_pid();
    let memory =
        File::options().read(true).write(true).open(format!("/proc/{process_id}/mem")).unwrap();
    let mut damaged_count = 0;
    for map in procfs::process::Process::new(process_id).unwrap().maps().unwrap() {
        let (start, length) = (map.address.0, map.address.1 - map.address.0);
        if map.perms.as_str() == "rw-p" && length < 64 << 20 {
            let mut bytes = vec![0; length as usize];
            // The runtime may have shrunk its heap since the listing.
            _ = memory.read_exact_at(&mut bytes, start);
            for (offset, _) in (0..).zip(bytes.windows(8)).filter(|(_, it)| it == b"a-marker") {
                memory.write_all_at(b"X", start + offset).unwrap();
                damaged_count += 1;
            }
        }
    }
    assert!(damaged_count > 0);
}

/// A member that is copied later would inherit the damage.
fn wait_for_members(cluster: &TestCluster, copy_count: usize) {
    wait_until(|| cluster.get_match("one")["members"][copy_count - 1].is_string(), TIMEOUT);
}

/// The large file delays the comparison of the memory, which would otherwise find the damage first.
#[test]
fn the_final_files_of_a_damaged_member_lose_to_the_majority_or_count_as_undecided() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 5s");
    for (copy_count, host) in [(4, "host-1"), (3, "host-2"), (2, "host-1")] {
        let options = "--primary-host host-1 --backup-host host-2 --env GREETING=a-marker --env SAVED_BYTES=30000000";
        cluster.start_match("one", &format!("{options} --copies {copy_count}"));
        wait_for_members(&cluster, copy_count);
        damage_marker(&cluster, host);
        cluster.run_command("match stop one");
        cluster.run_command(&format!("match files one --output-dir {copy_count}"));
        let greeting =
            fs::read(cluster.get_path(format!("{copy_count}/home/match/saves/greeting.txt")));
        let details = cluster.get_match("one");
        assert!(details["drift_count"].as_u64() > Some(0), "{details}");
        assert_eq!(details["undecided_count"] != 0, copy_count == 2, "{details}");
        assert!(details["has_unverified_files"] == false || copy_count == 2, "{details}");
        assert!(copy_count == 2 || greeting.unwrap() == b"a-marker");
        cluster.run_command("match remove one");
        wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    }
}

/// One file changes in every step, so only exports of the same step are equal. `padding` delays the comparison
/// of the memory.
const CHANGING_FILES_SCRIPT: &str = "
import itertools, os, socket, time
with open('marker', 'w') as file: file.write('a-' + 'marker')
padding = os.urandom(128 << 20)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 7000))
file = os.open('tick', os.O_CREAT | os.O_WRONLY, 0o644)
for tick in itertools.count():
    os.pwrite(file, b'%d' % tick, 0)
    time.sleep(0.005)
";

#[test]
fn the_files_of_a_running_match_are_served_only_if_two_members_agree() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 5s");
    for (copy_count, host) in [(4, "host-1"), (3, "host-2"), (2, "host-1")] {
        let arguments = format!(
            "match start --name one --udp 7000 --primary-host host-1 --backup-host host-2 \
             --copies {copy_count} -- /usr/bin/python3 -c"
        );
        expect_success(cluster.create_command(&arguments).arg(CHANGING_FILES_SCRIPT));
        wait_for_members(&cluster, copy_count);
        damage_marker(&cluster, host);
        let download = format!("match files one --output-dir {copy_count}");
        // A download is also refused while the comparison of the memory has the damaged member copied.
        let has_answer = || {
            let output = cluster.create_command(&download).output().unwrap();
            let error = String::from_utf8(output.stderr).unwrap();
            output.status.success() || (copy_count == 2 && error.contains("has different files"))
        };
        wait_until(has_answer, TIMEOUT);
        match fs::read(cluster.get_path(format!("{copy_count}/home/match/marker"))) {
            Ok(marker) if copy_count > 2 => assert_eq!(marker, b"a-marker"),
            // That comparison has let the primary win.
            Ok(_) => assert_ne!(cluster.get_match("one")["undecided_count"], 0),
            Err(_) => assert_eq!(copy_count, 2),
        }
        cluster.run_command("match stop one");
        cluster.run_command("match remove one");
        wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    }
}
