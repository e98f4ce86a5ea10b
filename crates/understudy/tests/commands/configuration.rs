//! Configuration files as people save them, and their errors.

use std::fs;
use std::time::Duration;

use tempfile::TempDir;
use understudy_operator::{AdminConfig, AgentConfig};
use understudy_testing::{expect_failure, expect_success};

use crate::support::{TestCluster, create_command};

const AGENT_CONFIG: &str = r#"name = "node-1"
rack = "rack-1"
advertised_ip = "127.0.0.1"
state_directory = "state"
credentials_directory = "credentials"

[arbiter]
backend = "etcd"
endpoints = ["http://127.0.0.1:2379"]

[limits]
memory_capacity = "2 GiB"
retention = "1h 30m"
cpu_capacity = 1
"#;

#[test]
fn reads_windows_line_endings_and_byte_order_marks() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("agent.toml");
    let windows_text = format!("\u{feff}{}", AGENT_CONFIG.replace('\n', "\r\n"));
    let utf16_bytes: Vec<u8> = windows_text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [AGENT_CONFIG.as_bytes(), windows_text.as_bytes(), &utf16_bytes] {
        fs::write(&path, bytes).unwrap();
        let config = AgentConfig::load_file(&path).unwrap();
        assert_eq!(config.name, "node-1");
        assert_eq!(config.state_directory, directory.path().join("state"));
        assert_eq!(config.api_address.port(), 7400);
        assert_eq!(config.limits.get_memory_capacity_bytes(), 2 << 30);
        assert_eq!(config.limits.get_cpu_capacity_millicores(), 1_000);
        assert_eq!(config.limits.get_retention(), Duration::from_secs(5400));
    }
}

#[test]
fn names_the_cause_of_a_bad_agent_config() {
    let directory = TempDir::new().unwrap();
    let mut command = create_command(directory.path(), "agent --config agent.toml");
    expect_failure(&mut command, "cannot read agent.toml");
    for (original, replacement, expected_text) in [
        ("rack =", "rak =", "unknown field `rak`"),
        ("rack =", "zone = \"eu west\"\nrack =", "invalid zone name \"eu west\""),
        ("retention", "retain", "unknown field `retain`"),
        ("endpoints", "urls", "unknown field `urls`"),
        ("name = \"node-1\"", "", "missing field `name`"),
        ("node-1", "node/1", "invalid host name \"node/1\""),
        ("\"1h 30m\"", "90", "expected a duration"),
        ("\"2 GiB\"", "64", "memory_capacity is 64 B"),
        ("cpu_capacity = 1", "cpu_capacity = nan", "cpu_capacity is NaN"),
        ("retention", "failure_timeout", "failure_timeout is 5400s"),
        ("advertised_ip", "# advertised_ip", "advertised_ip must be"),
        ("rack =", "public_ip = \"0.0.0.0\"\nrack =", "public_ip is 0.0.0.0"),
        ("\"state\"", "\"\"", "a path is \"\""),
        ("http:", "https:", "arbiter.tls"),
        ("[limits]", "[limits", "line 11"),
        ("[limits]", "[limits]", "credentials/ca.pem"),
    ] {
        let text = AGENT_CONFIG.replace(original, replacement);
        fs::write(directory.path().join("agent.toml"), text).unwrap();
        expect_failure(&mut command, expected_text);
    }
    assert!(!directory.path().join("state").exists());
}

#[test]
fn names_the_cause_of_a_bad_admin_config() {
    let cluster = TestCluster::start_cluster("--hosts 1");
    expect_failure(
        cluster.create_command("host list").env_remove("UNDERSTUDY_CONFIG"),
        "set UNDERSTUDY_CONFIG",
    );
    cluster.expect_failure("host list --config absent.toml", "cannot read absent.toml");
    let text = fs::read_to_string(cluster.get_path("cluster/admin.toml")).unwrap();
    for (original, replacement, expected_text) in [
        ("token = \"", "token = \"0", "the operator token is missing or wrong"),
        ("endpoints", "endpoint", "unknown field `endpoint`"),
        ("BEGIN", "START", "ca_certificate is not a PEM certificate"),
    ] {
        fs::write(cluster.get_path("edited.toml"), text.replace(original, replacement)).unwrap();
        cluster.expect_failure("host list --config edited.toml", expected_text);
    }
    cluster.expect_failure("agent --config cluster/hosts/host-1/agent.toml", "api_address");
}

#[test]
fn init_names_the_cause_of_bad_host_addresses() {
    let directory = TempDir::new().unwrap();
    for (addresses, expected_text) in [
        ("192.0.2.2,public", "\"public\" is not an IP address"),
        ("192.0.2.2,192.0.2.3,192.0.2.4", "found 5 fields"),
        ("2001:db8::2", "expected one address family"),
        ("192.0.2.2,2001:db8::2", "expected one address family"),
    ] {
        let arguments = format!(
            "cluster init --output-dir fleet --etcd 192.0.2.9:2379 --host a,a,192.0.2.1 --host b,b,{addresses}"
        );
        expect_failure(&mut create_command(directory.path(), &arguments), expected_text);
    }
    assert!(!directory.path().join("fleet").exists());
}

#[test]
fn init_refuses_a_failure_timeout_that_no_agent_accepts() {
    let directory = TempDir::new().unwrap();
    let arguments = "cluster init --output-dir fleet --etcd http://127.0.0.1:2379 \
        --host a,a,127.0.0.1 --failure-timeout 39ms";
    expect_failure(&mut create_command(directory.path(), arguments), "failure_timeout is 39ms");
    assert!(!directory.path().join("fleet").exists());
}

#[test]
fn prints_shell_completions() {
    for shell in ["bash", "zsh", "fish"] {
        let arguments = format!("completions {shell}");
        let script = expect_success(&mut create_command("/".as_ref(), &arguments));
        assert!(script.contains("uncordon") && script.contains("primary-host"), "{shell}");
    }
}

#[test]
fn a_match_cannot_read_the_target_of_a_linked_credential() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.signal_host("host-1", rustix::process::Signal::KILL);
    let (link, target) = ("cluster/hosts/host-1/credentials/cluster.key", "vault/cluster.key");
    fs::create_dir(cluster.get_path("vault")).unwrap();
    fs::write(cluster.get_path("vault/notes"), "").unwrap();
    fs::rename(cluster.get_path(link), cluster.get_path(target)).unwrap();
    std::os::unix::fs::symlink(cluster.get_path(target), cluster.get_path(link)).unwrap();
    // `cluster up` would write the credentials again.
    let mut command = cluster.create_command("agent --config cluster/hosts/host-1/agent.toml");
    let _agent = crate::cluster::KillOnDrop(command.spawn().unwrap());
    let vault = cluster.get_path("vault").display().to_string();
    let arguments = format!(
        "match start --name one --udp 7000 --primary-host host-1 --read {vault} -- ls {vault}"
    );
    let mut listing = String::new();
    let has_listed = || {
        let output = cluster.create_command(&arguments).output().unwrap();
        listing = String::from_utf8_lossy(&output.stderr).into_owned();
        listing.contains("notes")
    };
    understudy_testing::wait_until(has_listed, crate::support::TIMEOUT);
    assert!(!listing.contains("cluster.key"), "{listing}");
}

#[test]
fn a_client_trusts_each_authority_in_its_ca_certificate() {
    let cluster = TestCluster::start_cluster("--hosts 1");
    cluster.run_command(
        "cluster init --output-dir other --etcd http://127.0.0.1:2379 --host game,rack,127.0.0.1",
    );
    let path = cluster.get_path("cluster/admin.toml");
    let mut config = AdminConfig::load_file(&path).unwrap();
    let own = config.ca_certificate.clone();
    let other = fs::read_to_string(cluster.get_path("other/authority/ca.pem")).unwrap();
    for certificates in [format!("{other}{own}"), format!("{own}{other}")] {
        config.ca_certificate = certificates;
        config.save_file(&path).unwrap();
        cluster.run_command("host list");
    }
}
