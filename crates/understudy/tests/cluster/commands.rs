//! `understudy demo` and `understudy bench`, run as a user runs them.

use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::process::Stdio;

use arena::profile::Profile;
use understudy_bench::load::plan::LoadOptions;
use understudy_bench::load::unprotected::UnprotectedLoad;
use understudy_bench::testbed::child::ChildProcess;
use understudy_bench::wait::wait_until;
use understudy_testing::assert_success;

use crate::harness::TestContext;

#[test]
fn demo_shows_a_takeover_leaves_a_plot_and_cleans_up() {
    let context = TestContext::acquire_context("demo");
    let temporary_directory = tempfile::tempdir().unwrap();
    let output = context
        .create_command("demo --plot gaps.svg")
        .env("TMPDIR", temporary_directory.path())
        .output();
    let text = assert_success(output.unwrap());

    for expected in ["host-1 dies", "epoch 2", "affected matches"] {
        assert!(text.contains(expected), "{expected:?} is missing from:\n{text}");
    }
    assert_eq!(text.lines().filter(|line| line.ends_with(" held")).count(), 5, "{text}");
    assert!(
        std::fs::read_to_string(context.output_directory.join("gaps.svg"))
            .unwrap()
            .starts_with("<svg")
    );
    assert_eq!(std::fs::read_dir(temporary_directory.path()).unwrap().count(), 0);
}

#[test]
fn one_command_reports_freeze_latency_and_cpu() {
    let context = TestContext::acquire_context("bench-all");
    let report =
        context.run_benchmark("all --matches 2 --io wake --runs 1 --duration 1 --via proxy");

    assert!(report["freeze"]["affected"]["count"].as_u64().unwrap() > 0);
    assert!(report["freeze"]["unprotected"]["count"].as_u64().unwrap() > 0);
    assert!(
        report["latency"]["protected"][2]["injected_stall"]["p50_ms"].as_f64().unwrap() >= 50.0
    );
    assert!(report["latency"]["protected"][0]["reply"]["count"].as_u64().unwrap() > 0);
    assert!(report["usage"][0]["cpu_ratio"].as_f64().unwrap() > 0.0);
    assert!(report["usage"][0]["proxy_cores"].as_f64().unwrap() > 0.0);
    for name in ["report.txt", "freeze.svg", "gaps.svg", "update-latency.svg", "reply-latency.svg"]
    {
        assert!(context.output_directory.join(name).is_file(), "{name} is missing");
    }
}

#[test]
fn drain_moves_every_match_without_a_violation() {
    let report = TestContext::acquire_context("bench-drain")
        .run_benchmark("drain --matches 4 --drains 1 --control-duration 0");
    assert_eq!(report["freeze"]["affected"]["count"], 4);
}

#[test]
fn sweep_runs_each_value_on_a_new_private_network_and_measures_a_second_death() {
    let context = TestContext::acquire_context("bench-sweep");
    let report = context.run_benchmark(
        "sweep link-rate --values 100,1000 --hosts 5 --matches 4 --profile small --memory 2 \
         --failures 1 --match-age 0 --second-death 1 --control-duration 0",
    );
    let points = report["sweep"]["points"].as_array().unwrap();
    assert_eq!(points.iter().map(|point| &point["value"]).collect::<Vec<_>>(), [100.0, 1000.0]);
    for point in points {
        assert!(point["summary"]["affected"]["count"].as_u64().unwrap() > 0, "{point:#}");
    }
    for name in ["sweep.svg", "link-rate-100-current-1/report.txt"] {
        assert!(context.output_directory.join(name).is_file(), "{name} is missing");
    }
}

#[test]
fn storm_reports_the_freeze_of_its_pauses_and_the_balance() {
    let report = TestContext::acquire_context("bench-storm").run_benchmark(
        "storm --hosts 4 --matches 8 --profile small --duration 2 --pause 0.8 --interval 1.2 \
         --rest 0 --control-duration 0 --seed 1",
    );
    let pauses = &report["freeze"]["by_kind"]["pause"];
    assert!(pauses["affected"]["count"].as_u64().unwrap() > 0, "{pauses:#}");
    let hosts = report["balance"][3]["hosts"].as_object().unwrap().values();
    assert_eq!(hosts.map(|host| host["member_count"].as_u64().unwrap()).sum::<u64>(), 16);
}

/// Plays six unprotected matches on two hosts into `control.gz`.
async fn record_control(context: &TestContext) {
    // Loopback addresses of their own keep other sockets from taking the ports.
    let ips = [(); 2].map(|()| Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000)));
    let load = "--matches 6 --profile small";
    let mut servers = Vec::new();
    for (index, ip) in ips.iter().enumerate() {
        let arguments = format!("bench serve {load} --share {index}/2 --address {ip}");
        let mut command = context.create_command(&arguments).into();
        servers.push(ChildProcess::start_server(&mut command, "ready").await.unwrap());
    }
    let servers = format!("--servers {},{}", ips[0], ips[1]);
    let arguments = format!("bench control {load} {servers} --duration 1 --output control.gz");
    assert_success(context.create_command(&arguments).output().unwrap());
}

#[tokio::test]
async fn merged_loads_find_a_failure_that_they_did_not_inject() {
    let context = TestContext::acquire_context("bench-load");
    let mut testbed = context.start_testbed(4).await;
    let loads = [("0", "host-1"), ("1", "host-3")].map(|(index, primary)| {
        let arguments = format!(
            "bench load --matches 6 --profile small --share {index}/2 --duration 5 --output share-{index}.json \
             --primary-host {primary} --backup-host host-2"
        );
        let mut command = context.create_command(&arguments);
        command.env("UNDERSTUDY_CONFIG", testbed.get_admin_config_path());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    let loads = loads.map(|mut load| {
        let progress = BufReader::new(load.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
        assert!(progress.inspect(|line| println!("{line}")).any(|line| line.starts_with("ready")));
        load
    });
    testbed.stop_host(0).unwrap();
    for load in loads {
        assert_success(load.wait_with_output().unwrap());
    }

    record_control(&context).await;
    let report = context.run_benchmark("merge share-0.json share-1.json --control control.gz");
    assert_eq!(report["freeze"]["unprotected"]["count"], 6);
    let failure = &report["freeze"]["failures"][0];
    let count_matches = |group: &str| failure[group]["count"].as_u64().unwrap_or(0);
    // The other share has a follower on that host. Its loss shows only if it is removed before the load ends.
    let other_count = count_matches("lost_follower") + count_matches("unaffected");
    assert_eq!((count_matches("lost_primary"), other_count), (3, 3), "{failure:#}");
    assert!(testbed.get_client().list_matches().await.unwrap().is_empty());
}

#[tokio::test]
async fn bots_find_no_fault_in_the_unprotected_game() {
    let context = TestContext::acquire_context("unprotected");
    let options = LoadOptions { ping_rate: Some(60.0), ..LoadOptions::new(2, Profile::Skewed) };
    let plans = [2, 3].map(|index| options.plan_match("match", index));
    let mut load =
        UnprotectedLoad::start_load(&context.environment.executables.arena, &options, &plans)
            .await
            .unwrap();
    let check_progress = async || {
        let recordings = load.bots.list_recordings().await?;
        anyhow::ensure!(
            recordings.iter().all(|recorded| recorded.timeline.get_last_tick() > Some(150)),
            "too few ticks"
        );
        Ok(())
    };
    wait_until(check_progress, std::time::Duration::from_secs(30)).await.unwrap();

    assert!(load.bots.take_measurements().await.unwrap().reply_latency.get_sample_count() > 0);
    for recorded in load.bots.finish_matches().await.unwrap() {
        // Unprotected, the game skips ticks whenever the machine stalls it.
        assert!(
            recorded.violations.counts.keys().all(|kind| kind.get_promise() == "P3"),
            "{:?}",
            recorded.violations
        );
    }
}

#[test]
fn bad_options_get_a_clear_error() {
    let context = TestContext::acquire_context("bench-errors");
    std::fs::write(
        context.output_directory.join("foreign.json"),
        r#"{"version": 99, "recording": {}}"#,
    )
    .unwrap();
    for (arguments, expected) in [
        ("failover --hosts 2", "at least 3 racks"),
        ("failover --match-age=-1", "expected seconds"),
        ("failover --arbiter builtin --with-etcd-leader", "needs --arbiter etcd"),
        ("failover --understudy missing-build", "missing-build"),
        ("sweep memory --values 1,0.5", "value 0.5: expected whole MiB"),
        ("quorum zone --zones 1", "would leave no host"),
        ("quorum two-hosts --hosts 3", "at least 4 racks"),
        ("quorum follower-death-without-etcd --arbiter builtin", "needs --arbiter etcd"),
        ("storm --pause 4", "at most --interval"),
        ("load --config none --share 2/2 --duration 1 --output out", "INDEX/COUNT"),
        ("merge missing.json", "missing.json"),
        ("merge foreign.json", "format version is 99"),
    ] {
        let output = context.create_command(&format!("bench {arguments}")).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected), "{arguments}: {stderr}");
    }
}
