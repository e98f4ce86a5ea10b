//! `cluster up`, `down` and `init`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, getpgid, kill_process};
use tempfile::TempDir;
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_operator::AgentConfig;
use understudy_operator::gateway::GatewayConfig;
use understudy_testing::{expect_failure, expect_success, wait_until};

use crate::support::{TIMEOUT, TestCluster, build_counter, create_command, is_process_alive};

pub struct KillOnDrop(pub Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn agent_limits_the_thread_cache_of_glibc_and_keeps_its_name() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let pid = cluster.read_agent_pid("host-1");
    let environment = fs::read(format!("/proc/{pid}/environ")).unwrap();
    assert!(
        String::from_utf8_lossy(&environment).contains("GLIBC_TUNABLES=glibc.malloc.tcache_max=")
    );
    assert_eq!(fs::read_to_string(format!("/proc/{pid}/comm")).unwrap(), "understudy\n");
}

#[test]
fn starts_group_leaders_in_racks_and_protects_secrets() {
    let cluster = TestCluster::start_cluster("--hosts 3 --racks 2");
    let hosts: Vec<_> = (cluster.list_items("host list").iter())
        .map(|host| format!("{} {} {}", host["name"], host["rack"], host["state"]).replace('"', ""))
        .collect();
    assert_eq!(hosts, ["host-1 rack-1 up", "host-2 rack-2 up", "host-3 rack-1 up"]);
    let pid = cluster.read_agent_pid("host-2");
    assert_eq!(getpgid(Some(pid)).unwrap(), pid);
    for path in [
        "admin.toml",
        "authority/ca.key",
        "authority/cluster.key",
        "hosts/host-1/credentials/host.key",
        "hosts/host-1/credentials/operator.token",
    ] {
        let metadata = fs::metadata(cluster.get_path("cluster").join(path)).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600, "{path}");
    }
    cluster.expect_failure("cluster up --hosts 3 --racks 3 --state-dir cluster", "has 2 racks");

    cluster.run_command("cluster up --hosts 4 --state-dir cluster");
    assert_eq!(cluster.list_items("host list")[3]["rack"], "rack-2");
    assert_eq!(cluster.read_agent_pid("host-2"), pid);
}

#[test]
fn the_unit_lets_an_agent_write_to_any_state_directory_of_its_user() {
    let unit = include_str!("../../../../packaging/debian/understudy.service");
    assert!(unit.contains("\nProtectSystem=full\n") && !unit.contains("\nProtectHome="));
}

#[test]
fn agent_reports_its_readiness_to_systemd() {
    assert!(
        include_str!("../../../../packaging/debian/understudy.service").contains("\nType=notify\n")
    );
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.run_command("cluster down --state-dir cluster");
    let socket_path = cluster.get_path("notify.socket");
    let socket = std::os::unix::net::UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    expect_success(cluster.create_up_command().env("NOTIFY_SOCKET", socket_path));
    let mut buffer = [0; 64];
    let length = socket.recv(&mut buffer).unwrap();
    assert_eq!(&buffer[..length], b"READY=1\n");
}

#[test]
fn restarts_only_dead_agents_at_the_same_addresses() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let hosts_before = cluster.list_items("host list");
    let stopped_pid = cluster.read_agent_pid("host-1");
    cluster.signal_host("host-1", Signal::STOP);
    cluster.signal_host("host-2", Signal::KILL);
    fs::remove_dir_all(cluster.get_path("cluster/hosts/host-2")).unwrap();

    cluster.restart_dead_agents();

    assert_eq!(cluster.read_agent_pid("host-1"), stopped_pid);
    let hosts = cluster.list_items("host list");
    assert_ne!(hosts[1]["agent_id"], hosts_before[1]["agent_id"]);
    assert_eq!(hosts[2]["agent_id"], hosts_before[2]["agent_id"]);
    for key in ["name", "rack", "api_address", "peer_address", "player_address"] {
        assert_eq!(hosts[1][key], hosts_before[1][key]);
    }
}

#[test]
fn down_ends_stopped_agents_and_spares_a_reused_pid() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "");
    let replica = &cluster.list_items("host replicas host-1")[0];
    let mut pids =
        ["hosts/host-1", "hosts/host-2", "arbiter"].map(|it| cluster.read_pid(it)).to_vec();
    pids.extend(Pid::from_raw(replica["process_id"].as_i64().unwrap() as i32));
    cluster.signal_host("host-1", Signal::STOP);
    cluster.signal_host("host-2", Signal::KILL);
    wait_until(|| !is_process_alive(pids[1]), TIMEOUT);
    let mut unrelated =
        KillOnDrop(Command::new("sleep").arg("600").process_group(0).spawn().unwrap());
    let manifest_path = cluster.get_path("cluster/cluster.toml");
    let manifest = fs::read_to_string(&manifest_path).unwrap();
    let (old_line, new_line) =
        (format!("pid = {}\n", pids[1]), format!("pid = {}\n", unrelated.0.id()));
    assert!(manifest.contains(&old_line));
    fs::write(&manifest_path, manifest.replace(&old_line, &new_line)).unwrap();

    cluster.run_command("cluster down --state-dir cluster");

    assert!(!pids.into_iter().any(is_process_alive));
    assert_eq!(unrelated.0.try_wait().unwrap(), None);
    cluster.expect_failure("host list", "no agent is reachable");
}

#[test]
fn failed_up_names_the_cause_and_leaves_nothing() {
    let directory = TempDir::new().unwrap();
    let silent_etcd = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_etcd.local_addr().unwrap();
    for (options, expected_text) in [
        ("--hosts 0", "the host count is 0"),
        ("--hosts 2 --racks 3", "the rack count is 3"),
        ("--hosts 2 --failure-timeout 1ms", "failure_timeout is 1ms"),
        ("--hosts 2 --etcd ftp://127.0.0.1", "is not of the form"),
        (&format!("--hosts 2 --etcd {address}"), "arbiter unavailable"),
    ] {
        let arguments = format!("cluster up --state-dir . {options}");
        expect_failure(&mut create_command(directory.path(), &arguments), expected_text);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0, "{options}");
    }

    fs::write(directory.path().join("hosts"), "unrelated").unwrap();
    let run_command = |arguments| create_command(directory.path(), arguments);
    expect_failure(&mut run_command("cluster up --hosts 2 --state-dir ."), "not part of a local");
    expect_failure(&mut run_command("cluster down --state-dir ."), "holds no local cluster");
    assert_eq!(fs::read_to_string(directory.path().join("hosts")).unwrap(), "unrelated");
}

#[tokio::test]
async fn clusters_share_one_etcd() {
    let etcd = LocalEtcd::start_cluster(LocalEtcdOptions::default()).await.unwrap();
    let options = format!("--hosts 2 --etcd {}", etcd.get_endpoints().join(","));
    let clusters = [TestCluster::start_cluster(&options), TestCluster::start_cluster(&options)];
    let ids = clusters.each_ref().map(|cluster| cluster.start_match("shared", "")["id"].clone());
    assert_ne!(ids[0], ids[1]);
    assert!(clusters.iter().all(|cluster| cluster.list_items("match list").len() == 1));
}

/// Each host and the etcd member get a loopback address of their own, and the default ports.
#[test]
fn init_creates_a_working_fleet_with_etcd_over_tls() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let subnet = format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(..));
    // The second call adds a host to the cluster of the first.
    for number in 1..=2 {
        let arguments = format!(
            "cluster init --output-dir cluster --state-dir state --etcd https://{subnet}.9:12379 \
             --shard-count 1 --host node-{number},rack-{number},{subnet}.{number}"
        );
        let instructions = expect_success(&mut create_command(path, &arguments));
        assert!(instructions.contains("cluster/etcd/ADDRESS"), "{instructions}");
    }
    let member_directory = path.join(format!("cluster/etcd/{subnet}.9"));
    let settings = fs::read_to_string(member_directory.join("etcd.env")).unwrap();
    let settings = settings.replace("/etc/etcd/understudy", member_directory.to_str().unwrap());
    let mut etcd = Command::new("etcd");
    etcd.envs(settings.lines().filter_map(|line| line.split_once('=')));
    let _etcd = KillOnDrop(
        etcd.env("ETCD_DATA_DIR", path.join("etcd")).stderr(Stdio::null()).spawn().unwrap(),
    );
    let _agents = [1, 2].map(|number| {
        let arguments = format!("agent --config cluster/hosts/node-{number}/agent.toml");
        KillOnDrop(create_command(path, &arguments).stderr(Stdio::null()).spawn().unwrap())
    });

    build_counter(path);
    let arguments = "match start --name first --udp 7000 -- ./counter handling";
    wait_until(|| create_command(path, arguments).output().unwrap().status.success(), TIMEOUT);
    let listing = expect_success(&mut create_command(path, "match list"));
    assert!(
        ["protected", "node-1", "node-2"].iter().all(|text| listing.contains(text)),
        "{listing}"
    );

    let arguments = format!(
        "cluster init --output-dir cluster --etcd https://{subnet}.9:12379 --gateway edge,{subnet}.3"
    );
    expect_success(&mut create_command(path, &arguments));
    for secret in ["cluster.key", "operator.token"] {
        assert!(!path.join("cluster/gateways/edge/credentials").join(secret).exists());
    }
    let mut gateway = create_command(path, "gateway --config cluster/gateways/edge/gateway.toml");
    let _gateway = KillOnDrop(gateway.stderr(Stdio::null()).spawn().unwrap());
    let arguments =
        "match start --name second --udp 7000 --connect localhost:1 -- ./counter handling";
    wait_until(|| create_command(path, arguments).output().unwrap().status.success(), TIMEOUT);
    let mut curl = Command::new("curl");
    curl.arg(format!("http://{subnet}.3:7404/metrics"));
    let usage = "understudy_gateway_usage{resource=\"matches\"} 1\n";
    wait_until(|| expect_success(&mut curl).contains(usage), TIMEOUT);
}

#[test]
fn init_gives_added_hosts_the_settings_of_the_fleet_and_refuses_another_arbiter() {
    let directory = TempDir::new().unwrap();
    let create_init_command = |options: &str| {
        create_command(directory.path(), &format!("cluster init --output-dir fleet {options}"))
    };
    let etcd = "--etcd 10.0.0.1:2379";
    for options in [
        "--host a,r1,10.0.1.1 --key-prefix /live/ --state-dir /data --retention 2h --shard-count 3",
        "--host b,r2,10.0.1.2 --gateway g,10.0.9.1",
        "--host c,r3,10.0.1.3 --shard-count 5",
        "--host c,r4,10.0.1.3",
        "--host d,r3,10.0.1.4",
    ] {
        expect_success(&mut create_init_command(&format!("{etcd} {options}")));
    }
    let load_config = |name| {
        AgentConfig::load_file(directory.path().join(format!("fleet/hosts/{name}/agent.toml")))
    };
    let first = load_config("a").unwrap();
    for (name, shard_count) in [("b", 3), ("c", 5), ("d", 3)] {
        let config = load_config(name).unwrap();
        assert_eq!((&config.arbiter, &config.state_directory), (&first.arbiter, &"/data".into()));
        let limits = (config.limits.retention, config.limits.get_shard_count());
        assert_eq!(limits, (first.limits.retention, shard_count), "{name}");
    }
    let gateway = GatewayConfig::load_file(directory.path().join("fleet/gateways/g/gateway.toml"));
    assert_eq!(gateway.unwrap().arbiter, first.arbiter);

    for (options, expected_text) in [
        (&*format!("{etcd} --host e,r1,10.0.1.5 --key-prefix /other/"), "key_prefix \"/live/\""),
        (&format!("{etcd} --host e,r1,fd00::5"), "expected one address family"),
        ("--etcd 10.0.0.2:2379 --host e,r1,10.0.1.5", "etcd endpoints http://10.0.0.1:2379"),
    ] {
        expect_failure(&mut create_init_command(options), expected_text);
        assert!(load_config("e").is_err());
    }

    let admin_config = fs::read(directory.path().join("fleet/admin.toml")).unwrap();
    let [hosts, moved_hosts] = ["fleet/hosts", "hosts"].map(|path| directory.path().join(path));
    fs::rename(&hosts, &moved_hosts).unwrap();
    let mut command = create_init_command(&format!("{etcd} --host e,r1,10.0.1.5"));
    expect_failure(&mut command, "has no NAME/agent.toml");
    fs::rename(moved_hosts, hosts).unwrap();
    fs::remove_file(directory.path().join("fleet/authority/operator.token")).unwrap();
    let mut command = create_init_command(&format!("{etcd} --host e,r1,10.0.1.5"));
    expect_failure(&mut command, "operator.token is missing");
    assert_eq!(fs::read(directory.path().join("fleet/admin.toml")).unwrap(), admin_config);
}

#[test]
fn failed_up_keeps_the_agents_that_it_added_to_an_existing_cluster() {
    let cluster = TestCluster::start_cluster("--hosts 2 --gateways 0");
    // A file in place of its directory fails the start of the gateway, which follows the agents.
    fs::write(cluster.get_path("cluster/gateways"), "").unwrap();
    cluster.expect_failure("cluster up --hosts 4 --state-dir cluster", "gateway-1");
    let summary = cluster.start_match("one", "--primary-host host-3 --backup-host host-4");
    assert_eq!(summary["state"], "protected");
}

#[test]
fn interrupted_up_records_every_process_that_it_started() {
    let directory = TempDir::new().unwrap();
    let silent_etcd = TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments =
        format!("cluster up --hosts 8 --state-dir . --etcd {}", silent_etcd.local_addr().unwrap());
    let mut command = create_command(directory.path(), &arguments);
    let child = command.stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| directory.path().join("hosts/host-1/agent.log").exists(), TIMEOUT);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("interrupted"), "{output:?}");
    let manifest = fs::read_to_string(directory.path().join("cluster.toml")).unwrap();
    expect_success(&mut create_command(directory.path(), "cluster down --state-dir ."));
    let host_count = fs::read_dir(directory.path().join("hosts")).unwrap().count();
    assert_eq!(manifest.matches("\npid = ").count(), host_count);
}
