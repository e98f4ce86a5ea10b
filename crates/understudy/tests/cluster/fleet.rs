//! `bench load` in several shares, and `bench merge`.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, ChildStderr, Stdio};
use std::time::Duration;

use understudy_bench::clock::read_wall_time;
use understudy_bench::testbed::Testbed;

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
    // This is the length of the measurement, in which churn matches start and end.
    tokio::time::sleep(Duration::from_secs(10)).await;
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
