//! Zones in `cluster up`, `cluster init` and the listings, and the loss of one.

use std::collections::{BTreeMap, BTreeSet};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use understudy_operator::AgentConfig;
use understudy_testing::{expect_failure, expect_success, wait_until};

use crate::support::{TIMEOUT, TestCluster, create_command, get_text};

fn list_members(summary: &Value) -> Vec<&str> {
    summary["members"].as_array().unwrap().iter().map(get_text).collect()
}

#[test]
fn racks_join_the_zones_in_rotation() {
    let cluster = TestCluster::start_cluster("--hosts 4 --racks 3 --zones 2");
    cluster.expect_failure("cluster up --hosts 4 --zones 3 --state-dir cluster", "has 2 zones");
    cluster.expect_failure(
        "cluster up --hosts 4 --racks 2 --zones 3 --state-dir other",
        "the zone count is 3; expected 1 to the rack count, 2",
    );
    cluster.run_command("cluster up --hosts 5 --state-dir cluster");
    let hosts = cluster.list_items("host list");
    let zones: Vec<_> = hosts.iter().map(|host| get_text(&host["zone"])).collect();
    assert_eq!(zones, ["zone-1", "zone-2", "zone-1", "zone-1", "zone-2"]);
    assert!(cluster.run_command("host list").contains(" zone-1/rack-3 "));
}

#[test]
fn no_match_is_lost_with_one_of_three_zones() {
    // Second spares would otherwise give way on a busy machine.
    let cluster = TestCluster::start_cluster("--hosts 6 --zones 3 --cpu-capacity 1000");
    let hosts = cluster.list_items("host list");
    let zones: BTreeMap<_, _> =
        hosts.iter().map(|host| (get_text(&host["name"]), get_text(&host["zone"]))).collect();
    let count_zones =
        |members: &[&str]| members.iter().map(|name| zones[name]).collect::<BTreeSet<_>>().len();
    let names: Vec<_> = (0..12).map(|index| format!("match-{index}")).collect();
    for name in &names {
        cluster.start_match(name, "");
    }
    let has_four_members = |summary: &Value| list_members(summary).len() == 4;
    wait_until(|| cluster.list_items("match list").iter().all(has_four_members), TIMEOUT);
    for summary in cluster.list_items("match list").iter().filter(|it| has_four_members(it)) {
        let members = list_members(summary);
        assert_eq!(members[..3], ["primary", "backup", "spare"].map(|key| get_text(&summary[key])));
        assert_eq!([count_zones(&members[..2]), count_zones(&members)], [2, 3], "{summary}");
    }

    for host in ["host-1", "host-4"] {
        cluster.signal_host(host, Signal::STOP);
    }
    let is_repaired = |name: &String| {
        let summary = cluster.get_match(name);
        let members = list_members(&summary);
        summary["state"] == "protected"
            && members.iter().all(|host| zones[host] != "zone-1")
            && members.len() == 4
    };
    wait_until(|| names.iter().all(is_repaired), TIMEOUT);
}

#[test]
fn init_writes_zones_and_refuses_a_host_without_one() {
    let directory = TempDir::new().unwrap();
    let create_init_command = |hosts: &str| {
        let arguments = format!("cluster init --output-dir fleet --etcd 10.0.0.1:2379 {hosts}");
        create_command(directory.path(), &arguments)
    };
    let load_location = |name| {
        let path = directory.path().join(format!("fleet/hosts/{name}/agent.toml"));
        AgentConfig::load_file(path).map(|config| (config.zone, config.rack)).unwrap()
    };
    expect_success(&mut create_init_command("--host a,r1,10.0.1.1 --host b,r2,10.0.1.2"));
    expect_success(&mut create_init_command("--host a,east/r1,10.0.1.1,192.0.2.1"));
    for (hosts, expected_text) in [
        ("--host c,r3,10.0.1.3", "host c is given without a zone, but host a has zone east"),
        ("--host a,r1,10.0.1.1", "host a is given without a zone, but host a has zone east"),
        ("--host c,/r3,10.0.1.3", "invalid zone name \"\""),
        ("--host c,eu/west/r3,10.0.1.3", "invalid rack name \"west/r3\""),
    ] {
        expect_failure(&mut create_init_command(hosts), expected_text);
    }
    assert_eq!(load_location("a"), (Some("east".into()), "r1".into()));
    assert_eq!(load_location("b"), (None, "r2".into()));
}
