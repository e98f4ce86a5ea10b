//! What a large fleet relies on: `bench load` in shares, bounded statuses and quick restarts.

use std::io::{BufRead, BufReader, Read};
use std::net::UdpSocket;
use std::process::{Child, ChildStderr, Stdio};
use std::time::Duration;

use arena::profile::Profile;
use understudy_bench::clock::read_wall_time;
use understudy_bench::load::plan::LoadOptions;
use understudy_bench::load::starter::MatchStarter;
use understudy_bench::testbed::{DiskContent, Testbed};
use understudy_bench::wait::wait_until;
use understudy_operator::api::MigrateRequest;

use crate::harness::TestContext;

/// Starts one of two shares of eight matches, and returns once its bots play.
fn start_share(
    context: &TestContext,
    testbed: &Testbed,
    index: usize,
) -> (Child, BufReader<ChildStderr>) {
    let arguments = format!(
        "bench load --profile small --matches 8 --share {index}/2 --duration 600 --churn 2 \
         --keep-matches --output share-{index}.gz"
    );
    let mut command = context.create_operator_command(testbed, &arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stderr = BufReader::new(child.stderr.take().unwrap());
    assert!(stderr.by_ref().lines().any(|line| line.unwrap().starts_with("ready")));
    (child, stderr)
}

#[tokio::test]
async fn shares_outlive_a_failed_start_and_a_dead_agent_and_merge_into_one_report() {
    let context = TestContext::acquire_context("fleet");
    let mut testbed = context.start_testbed(4).await;
    let arena = context.environment.executables.arena.display();
    let arguments =
        format!("match start --name bench-7 --udp 9 -- {arena} --port=9 --profile=small");
    assert!(context.create_operator_command(&testbed, &arguments).status().unwrap().success());
    let shares = [0, 1].map(|index| start_share(&context, &testbed, index));

    let matches = testbed.wait_until_settled().await.unwrap();
    let host_name = matches[0].primary.clone().unwrap();
    let failed_at = read_wall_time().0 as f64 / 1e9;
    testbed.stop_host(testbed.find_host(Some(&host_name)).unwrap()).unwrap();
    // This is the length of the measurement, in which churn matches start and end, and dead members are removed.
    tokio::time::sleep(Duration::from_secs(16)).await;
    for (child, _) in &shares {
        let process_id = rustix::process::Pid::from_child(child);
        rustix::process::kill_process(process_id, rustix::process::Signal::TERM).unwrap();
    }
    let successes = shares.map(|(mut child, _stderr)| child.wait().unwrap().success());
    assert_eq!(successes, [true, false]);

    let arguments = format!(
        "bench merge share-0.gz share-1.gz --failure-at {failed_at}@{host_name} --json --output-dir ."
    );
    let output = context.create_command(&arguments).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["problems"][0], "1 matches of share 1/2 did not start", "{report:#}");
    assert_eq!(report["verdict"]["violations"]["counts"], serde_json::json!({}));
    let (freeze, operations) = (&report["freeze"], &report["operations"]);
    assert_eq!(freeze["whole_run"]["count"], 7);
    assert!(freeze["affected"]["count"].as_u64().unwrap() > 0, "{freeze:#}");
    assert!(freeze["failures"][0]["restaging_seconds"].is_number(), "{freeze:#}");
    assert_eq!(operations["start"]["failed_count"], 1);
    assert!(operations["churn_stop"]["latency"]["count"].as_u64().unwrap() > 0, "{operations:#}");
    assert!(context.output_directory.join("failure-1.svg").exists());
}

#[tokio::test]
async fn history_keeps_the_reports_that_leave_the_status() {
    let context = TestContext::acquire_context("history");
    let testbed = context.start_testbed(4).await;
    let starter = MatchStarter::connect_testbed(&testbed).unwrap();
    let plan = LoadOptions::new(1, Profile::Small).plan_match("match", 0);
    starter.start_program(&plan).await.unwrap();
    let client = starter.get_client();
    for _ in 0..4 {
        let from_host = testbed.wait_until_settled().await.unwrap().remove(0).primary.unwrap();
        client
            .migrate_match(&plan.name, &MigrateRequest { from_host, to_host: None })
            .await
            .unwrap();
    }

    let check_history = async || {
        let history = client.get_match(&plan.name).await?.history;
        let epochs: Vec<_> = history.iter().map(|failover| failover.epoch).collect();
        // Each migration is a hand-over, and then the replacement of the former primary.
        anyhow::ensure!(
            epochs == [1, 2, 2, 3, 3, 4, 4, 5, 5],
            "the history has the epochs {epochs:?}"
        );
        Ok(())
    };
    wait_until(check_history, Duration::from_secs(10)).await.unwrap();
}

#[tokio::test]
async fn agent_waits_for_the_ports_of_its_predecessor() {
    let context = TestContext::acquire_context("predecessor");
    let mut testbed = context.start_testbed(3).await;
    let client = MatchStarter::connect_testbed(&testbed).unwrap().get_client().clone();
    let host = client.list_hosts().await.unwrap().remove(0);
    testbed.kill_host(testbed.find_host(Some(&host.name)).unwrap(), DiskContent::Empty).unwrap();
    let bind_port = async || Ok(UdpSocket::bind(host.player_address)?);
    let socket = wait_until(bind_port, Duration::from_secs(10)).await.unwrap();
    let release_port = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(socket);
    };

    let (result, ()) = tokio::join!(testbed.restart_hosts(), release_port);
    result.unwrap();
    assert_ne!(client.list_hosts().await.unwrap()[0].agent_id, host.agent_id);
}
