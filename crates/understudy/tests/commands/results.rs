//! The output, the files and the recording of a match are served whole, or not at all.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::{Signal, kill_process, kill_process_group};
use understudy_operator::client::transport::{ApiRequest, Transport, read_body};
use understudy_protocol::recording::RECORDING_QUOTA_BYTES;
use understudy_protocol::records::MatchRecord;
use understudy_results::{Store, Stream};
use understudy_testing::{expect_success, wait_until, wait_until_async};

use crate::api::load_admin_config;
use crate::matches::assert_complete_output;
use crate::stored_results::{read_stream, retain_ranges, wait_for_copy};
use crate::support::{TIMEOUT, TestCluster, get_text, is_process_alive};

pub const MEMBER_OPTIONS: &str = "--record --primary-host host-1 --backup-host host-2";

pub fn get_match_directory(cluster: &TestCluster, host: &str) -> PathBuf {
    let details = cluster.get_match("one");
    cluster.get_path(format!("cluster/hosts/{host}/state/results/{}", get_text(&details["id"])))
}

/// Returns the directory in which earlier releases store the results.
fn get_legacy_directory(cluster: &TestCluster, host: &str) -> PathBuf {
    let id = get_text(&cluster.get_match("one")["id"]).to_owned();
    cluster.get_path(format!("cluster/hosts/{host}/state/matches/{id}"))
}

/// Makes every write of the results on `host` fail, and returns the file that does so.
pub fn break_directory(cluster: &TestCluster, host: &str) -> PathBuf {
    let directory = get_match_directory(cluster, host);
    let replace_directory = || {
        let _ = fs::remove_dir_all(&directory);
        fs::write(&directory, "not a directory").is_ok()
    };
    wait_until(replace_directory, TIMEOUT);
    directory
}

pub fn kill_hosts(cluster: &TestCluster, hosts: &[&str]) {
    let pids: Vec<_> = hosts.iter().map(|host| cluster.read_agent_pid(host)).collect();
    for signal in [Signal::STOP, Signal::KILL] {
        hosts.iter().for_each(|host| cluster.signal_host(host, signal));
    }
    wait_until(|| !pids.iter().copied().any(is_process_alive), TIMEOUT);
}

#[track_caller]
pub fn assert_complete_results(cluster: &TestCluster) {
    let output = cluster.run_command("match logs one");
    assert_complete_output(&output);
    cluster.run_command("match recording one --output one.recording");
    assert!(cluster.run_command("replay one.recording").contains(&output));
    assert_final_files(cluster);
}

#[track_caller]
pub fn assert_final_files(cluster: &TestCluster) {
    cluster.run_command("match files one --output-dir files");
    assert_eq!(fs::read(cluster.get_path("files/home/match/result.txt")).unwrap(), b"finished");
    fs::remove_dir_all(cluster.get_path("files")).unwrap();
}

#[test]
fn a_new_backup_fetches_long_output_after_the_failover() {
    const PADDING_BYTES: u64 = 3 << 20;
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --env PADDING_BYTES={PADDING_BYTES}"));
    cluster.signal_host("host-2", Signal::KILL);
    fs::remove_dir_all(cluster.get_path("cluster/hosts/host-2")).unwrap();
    cluster.restart_dead_agents();
    let directory = get_match_directory(&cluster, "host-2");
    wait_until(|| read_stream(&directory, Stream::Console).len() as u64 > PADDING_BYTES, TIMEOUT);
    cluster.run_command("match stop one");
    cluster.signal_host("host-1", Signal::KILL);
    let output = cluster.run_command("match logs one");
    assert_eq!((output.len() - output.trim_start().len()) as u64, PADDING_BYTES);
    assert_complete_output(output.trim_start());
}

#[test]
fn an_earlier_export_does_not_pass_for_the_files_of_a_lost_match() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match files one --output-dir earlier");
    for host in ["host-1", "host-2"] {
        cluster.signal_host(host, Signal::KILL);
    }
    cluster.restart_dead_agents();
    cluster.expect_failure("match files one --output-dir final", "the match is lost");
    cluster.read_incomplete_recording("one");
    // The manifest has the length, so one copy is enough.
    let output = cluster.read_incomplete_output("one");
    cluster.signal_host("host-1", Signal::KILL);
    assert_eq!(cluster.read_incomplete_output("one"), output);
}

#[test]
fn results_outlive_the_drain_and_the_termination_of_all_their_hosts() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    for host in ["host-1", "host-2"] {
        cluster.run_command(&format!("host drain {host}"));
        cluster.signal_host(host, Signal::KILL);
        fs::remove_dir_all(cluster.get_path(format!("cluster/hosts/{host}"))).unwrap();
    }
    assert_complete_results(&cluster);

    cluster.restart_dead_agents();
    for host in ["host-3", "host-4"] {
        let pid = cluster.read_agent_pid(host);
        kill_process(pid, Signal::TERM).unwrap();
        wait_until(|| !is_process_alive(pid), TIMEOUT);
    }
    assert_complete_results(&cluster);
    cluster.run_command("host drain host-1");
    cluster.expect_failure("host drain host-2", "match one: no other host is up");
}

#[test]
fn a_drain_replaces_the_files_of_a_discarded_exit() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    // A deposed primary leaves one of these, depending on its release.
    let directory = get_legacy_directory(&cluster, "host-3");
    kill_hosts(&cluster, &["host-3"]);
    fs::create_dir_all(directory.join("files/home/match")).unwrap();
    fs::write(directory.join("files/home/match/result.txt"), "discarded").unwrap();
    let arguments = "--create --file files.0123456789abcdef.tar --directory files home".split(' ');
    expect_success(Command::new("tar").args(arguments).current_dir(&directory));
    cluster.restart_dead_agents();
    cluster.run_command("host drain host-1");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    assert_complete_results(&cluster);
}

/// Returns a cluster with the match `one`, the host of its last member, and the streams that this host stores.
fn start_with_four_members() -> (TestCluster, String, [Vec<u8>; 2]) {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
    let host = get_text(&cluster.start_match("one", MEMBER_OPTIONS)["members"][3]).to_owned();
    let directory = get_match_directory(&cluster, &host);
    wait_until(|| read_stream(&directory, Stream::Console).len() > 100, TIMEOUT);
    let streams = Stream::ALL.map(|stream| read_stream(&directory, stream));
    (cluster, host, streams)
}

/// Restarts all of four hosts except `survivor` with only the start of their streams, and waits for the
/// recorded loss.
fn truncate_other_copies(cluster: &TestCluster, survivor: &str, survivor_signal: Signal) {
    let mut hosts = vec!["host-1", "host-2", "host-3", "host-4"];
    hosts.retain(|host| *host != survivor);
    let directories: Vec<_> = hosts.iter().map(|host| get_match_directory(cluster, host)).collect();
    kill_hosts(cluster, &hosts);
    directories.iter().for_each(|directory| retain_ranges(directory, &[0..10, 10..20]));
    // The host of a former member may be dead already.
    let _ = kill_process_group(cluster.read_agent_pid(survivor), survivor_signal);
    cluster.restart_dead_agents();
    wait_until(|| cluster.get_match("one")["ended_at"].is_string(), TIMEOUT);
}

#[test]
fn a_lost_match_waits_for_the_output_of_a_paused_member() {
    let (cluster, host, [output, recording]) = start_with_four_members();
    truncate_other_copies(&cluster, &host, Signal::STOP);
    cluster.expect_failure("match logs one", "may continue after offset");
    cluster.signal_host(&host, Signal::CONT);
    wait_until(|| cluster.get_host_state(&host) == "up", TIMEOUT);
    assert!(cluster.read_incomplete_output("one").as_bytes().starts_with(&output));
    assert!(cluster.read_incomplete_recording("one").starts_with(&recording));
}

#[test]
fn a_lost_match_has_the_output_of_its_last_member() {
    let (cluster, host, [output, _]) = start_with_four_members();
    truncate_other_copies(&cluster, &host, Signal::CONT);
    assert!(cluster.read_incomplete_output("one").as_bytes().starts_with(&output));
    // What has been served is on further disks.
    kill_hosts(&cluster, &[&host]);
    assert!(cluster.create_command("match logs one").output().unwrap().stdout.starts_with(&output));
}

#[tokio::test]
async fn a_lost_match_has_the_output_of_a_former_member() {
    let (cluster, host, [output, _]) = start_with_four_members();
    kill_hosts(&cluster, &[&host]);
    let arbiter = cluster.connect_arbiter().await;
    let is_removed = async || {
        let record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value;
        record.list_members().all(|member| member.host.name != host)
    };
    wait_until_async(is_removed, TIMEOUT).await;
    truncate_other_copies(&cluster, &host, Signal::CONT);
    assert!(cluster.read_incomplete_output("one").as_bytes().starts_with(&output));
}

#[test]
fn a_download_does_not_mix_with_an_earlier_one() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "");
    cluster.run_command("match files one --output-dir files");
    cluster.expect_failure("match files one --output-dir files", "files/home exists already");
}

/// The fixture is the directory that release 0.2.0 has stored for `counter handling`.
#[tokio::test]
async fn serves_and_copies_the_results_that_release_0_2_0_has_stored() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/results_0_2_0");
    let [output, recording] =
        ["console", "recording"].map(|name| fs::read(fixture.join(name)).unwrap());
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    let hosts = ["host-1", "host-2", "host-3"];
    let directories = hosts.map(|host| get_match_directory(&cluster, host));
    let legacy_directory = get_legacy_directory(&cluster, "host-1");
    kill_hosts(&cluster, &hosts);
    for directory in &directories {
        let _ = fs::remove_dir_all(directory);
    }
    fs::create_dir_all(legacy_directory.parent().unwrap()).unwrap();
    expect_success(Command::new("cp").arg("--recursive").args([&fixture, &legacy_directory]));
    let arbiter = cluster.connect_arbiter().await;
    let mut record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap();
    let end = record.value.end.as_mut().unwrap();
    (end.artifact_lengths, end.manifest) =
        (Some([output.len() as u64, recording.len() as u64]), None);
    arbiter.compare_and_swap("one", record.revision, &record.value).await.unwrap();
    cluster.restart_dead_agents();

    let assert_results = |name: &str| {
        assert_eq!(cluster.run_command("match logs one").as_bytes(), output);
        cluster.run_command(&format!("match recording one --output {name}.recording"));
        assert!(fs::read(cluster.get_path(format!("{name}.recording"))).unwrap() == recording);
        cluster.run_command(&format!("match files one --output-dir {name}"));
        let directories = [fixture.join("files"), cluster.get_path(name)];
        expect_success(Command::new("diff").arg("--recursive").args(directories));
    };
    assert_results("stored");
    cluster.run_command("host drain host-1");
    kill_hosts(&cluster, &["host-1"]);
    assert_results("copied");
}

#[test]
fn large_files_of_a_running_match_are_exported_from_a_copy_of_its_process() {
    const SCRIPT: &str = "
import os, socket, time
for index in range(5000):
    open(f'small-{index}', 'w').close()
files = [os.open(name, os.O_CREAT | os.O_WRONLY, 0o644) for name in ['first', 'second']]
os.write(files[0], b'x' * (40 << 20))
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 7000))
for tick in range(1, 1 << 30):
    for file in files:
        os.pwrite(file, tick.to_bytes(8, 'little'), 0)
    time.sleep(0.005)
";
    let cluster = TestCluster::start_cluster("--hosts 2");
    let arguments =
        format!("match start --name one --udp 7000 {MEMBER_OPTIONS} -- /usr/bin/python3 -c");
    expect_success(cluster.create_command(&arguments).arg(SCRIPT));
    cluster.run_command("match files one --output-dir files");
    let directory = cluster.get_path("files/home/match");
    let [first, second] = ["first", "second"].map(|name| fs::read(directory.join(name)).unwrap());
    assert!(first.len() == 40 << 20 && first[8..].iter().all(|byte| *byte == b'x'));
    assert_eq!(first[..8], second);
    assert_eq!(fs::read_dir(directory).unwrap().count(), 5002);
}

#[test]
fn writes_a_recording_through_a_link_and_into_a_pipe() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    std::os::unix::fs::symlink("target", cluster.get_path("link")).unwrap();
    cluster.run_command("match recording one --output link");
    let recording = fs::read(cluster.get_path("target")).unwrap();
    assert!(recording.starts_with(b"UNDRSTDY") && cluster.get_path("link").is_symlink());
    let output =
        cluster.create_command("match recording one --output /proc/self/fd/1").output().unwrap();
    assert!(output.status.success() && output.stdout == recording);
}

#[tokio::test]
async fn unread_responses_block_no_other_request_on_their_connection() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "--env PADDING_BYTES=2000000");
    cluster.run_command("match stop one");
    let config = load_admin_config(&cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    let request = ApiRequest::new("GET".parse().unwrap(), "/v1/matches/one/logs");
    let send_request =
        async || transport.send_request(config.endpoints[0], &request).await.unwrap();
    let read_last_response = async {
        let mut unread_responses = Vec::new();
        for _ in 0..16 {
            unread_responses.push(send_request().await);
        }
        read_body(send_request().await).await.unwrap();
    };
    tokio::time::timeout(TIMEOUT, read_last_response).await.unwrap();
}

#[tokio::test]
async fn a_drained_host_refuses_the_results_of_another_drain() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    cluster.run_command("host drain host-3");
    let config = load_admin_config(&cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    let hosts = cluster.list_items("host list");
    let host = hosts.iter().find(|host| host["name"] == "host-3").unwrap();
    let address = get_text(&host["api_address"]).parse().unwrap();
    let request = ApiRequest::new("POST".parse().unwrap(), "/v1/matches/one/copy");
    let error = transport.send_request(address, &request).await.unwrap_err();
    assert!(error.to_string().contains("is being drained"), "{error}");
    cluster.run_command("host uncordon host-3");
    transport.send_request(address, &request).await.unwrap();
}

#[tokio::test]
async fn warns_of_the_quota_of_a_recording_that_is_written_to_a_device() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    let length = RECORDING_QUOTA_BYTES + 1;
    let directory = wait_for_copy(&cluster, "host-1");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    let arbiter = cluster.connect_arbiter().await;
    let mut record = arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap();
    let store = Store::open_store(directory.ancestors().nth(2).unwrap()).unwrap();
    let copy = store.open_copy(record.value.descriptor.id);
    copy.load_inventory(&|| ()).unwrap();
    copy.write_bytes(Stream::Recording, 0, &vec![0; length as usize]).unwrap();
    let manifest = record.value.end.as_mut().unwrap().manifest.as_mut().unwrap();
    (manifest.lengths[1], manifest.hashes[1]) = (length, None);
    arbiter.compare_and_swap("one", record.revision, &record.value).await.unwrap();
    let agent =
        crate::shutdown::ChildAgent::spawn_agent(&cluster, "cluster/hosts/host-1/agent.toml");
    agent.wait_for_log("agent is ready");
    let mut command = cluster.create_command("match recording one --output /proc/self/fd/1");
    let output = command.stdout(Stdio::null()).output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("has reached its quota"),
        "{output:?}"
    );
}
