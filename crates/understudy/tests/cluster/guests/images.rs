//! Matches whose root is a container image.

use std::fs;

use anyhow::ensure;
use serde_json::{Value, json};
use understudy_bench::load::starter::MatchStarter;
use understudy_bench::testbed::{DiskContent, Testbed};
use understudy_bench::wait::wait_until;
use understudy_guests::build::build_program;
use understudy_images::testing::{Authentication, LayerBuilder, TestImage, TestRegistry};
use understudy_operator::api::{PullImageRequest, StartMatchRequest};
use understudy_protocol::program::{ExitStatus, Transport};
use understudy_testing::{enter_wrapper, expect_failure, expect_success};

use super::proxied_match::{MATCH_NAME, Member, PORT_NUMBER, ProxiedMatch, TIMEOUT};
use crate::harness::TestContext;

/// Returns an image of `image_server.c`. Its files `/data/0` to `/data/3` begin with `version`, and the odd
/// ones are too large for a pack.
fn build_image(context: &TestContext, version: &str) -> TestImage {
    let program = build_program("image_server.c", &["-static"], &context.output_directory).unwrap();
    let base = (LayerBuilder::default().add_file(
        "opt/bin/server",
        0o755,
        fs::read(program.program).unwrap(),
    ))
    .add_file("etc/passwd", 0o644, "game:x:700:701::/data:/bin/sh\n")
    .add_file("etc/removed", 0o644, "")
    .add_file("etc/private", 0o600, "")
    .add_symlink("tmp", "var/tmp");
    let changes = LayerBuilder::default().add_file("etc/.wh.removed", 0, "").set_owner(700, 701);
    let changes = (0..4).fold(changes.add_directory("data", 0o750), |layer, index| {
        let mut content = format!("{version}-{index}").into_bytes();
        content.resize(100 + ((index % 2) << 20), 0);
        layer.add_file(&format!("data/{index}"), 0o640, content)
    });
    let config = json!({
        "Entrypoint": ["server"], "Cmd": [PORT_NUMBER.to_string()], "Env": ["PATH=/opt/bin", "MODE=image"],
        "WorkingDir": "/data", "User": "game", "StopSignal": "SIGINT",
    });
    TestImage::new(config, &[base, changes.add_hard_link("data/link", "data/0")])
}

/// Returns a layer with the files at `paths` on this host, and the libraries that they load.
pub fn copy_host_files(paths: &[&str]) -> LayerBuilder {
    let output = std::process::Command::new("ldd").args(paths).output().unwrap();
    let output = String::from_utf8(output.stdout).unwrap();
    let libraries =
        output.split_whitespace().filter(|it| it.starts_with('/') && !it.ends_with(':'));
    let paths: std::collections::BTreeSet<_> = libraries.chain(paths.iter().copied()).collect();
    paths.iter().fold(LayerBuilder::default(), |layer, path| {
        layer.add_file(path, 0o755, fs::read(path).unwrap())
    })
}

pub async fn start_match(
    context: TestContext,
    testbed: Testbed,
    transport: Transport,
    options: &str,
) -> ProxiedMatch {
    let arguments =
        format!("match start --name {MATCH_NAME} --{transport} {PORT_NUMBER} {options}");
    expect_success(&mut context.create_operator_command(&testbed, &arguments));
    let starter = MatchStarter::connect_testbed(&testbed).unwrap();
    let (proxy, addresses) = starter.start_proxy(&[MATCH_NAME]).await.unwrap();
    ProxiedMatch { address: addresses[0], proxy, testbed, context }
}

fn list_blob_paths(testbed: &Testbed, host_index: usize) -> Vec<std::path::PathBuf> {
    let name = &testbed.list_hosts()[host_index].name;
    let directory = testbed.get_directory().join(format!("hosts/{name}/state/images/blobs"));
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn a_match_runs_with_the_settings_of_its_image_and_replays_with_it() {
    let context = TestContext::acquire_context("image_settings");
    let image = build_image(&context, "v1");
    image.write_layout(&context.output_directory.join("layout"));
    // In the image, /tmp is a symbolic link.
    let settings = tempfile::tempdir_in("/tmp").unwrap();
    let settings_path = settings.path().display();
    fs::write(settings.path().join("map"), "of the host").unwrap();
    let options = format!("--image oci:layout --read {settings_path} --env EXTRA=start");
    let report = expect_success(
        &mut context.create_command(&format!("check --duration 1s --tcp 5 {options} -- 5")),
    );
    assert!(report.contains("listens on tcp/5"), "{report}");

    let testbed = context.start_testbed(3).await;
    let server =
        start_match(context, testbed, Transport::Tcp, &format!("--record {options}")).await;
    let mut client = server.connect_client().await;
    for (request, expected) in [
        ("read 0", "v1-0"),
        ("stat link", "700:701 640 2"),
        ("write link", ""),
        ("read /data/0", "written"),
        ("write new", ""),
        ("stat new", "700:701 644 1"),
        ("write /etc/passwd", "Permission denied"),
        ("read /etc/private", "Permission denied"),
        ("read /etc/removed", "No such file or directory"),
        ("read /usr/bin/env", "No such file or directory"),
        (&format!("read /var{settings_path}/map"), "of the host"),
        (&format!("write {settings_path}/new"), ""),
        ("getenv MODE", "image"),
        ("getenv EXTRA", "start"),
        ("getenv HOME", "/data"),
    ] {
        assert_eq!(client.fetch_reply(request).await, expected, "{request}");
    }
    assert_eq!(server.get_details().await.summary.labels["image-digest"], image.get_digest());
    server.run_command(&format!("match stop {MATCH_NAME}"));
    assert_eq!(server.wait_for_exit().await, ExitStatus::Exited(2), "the number of SIGINT");

    server.run_command(&format!("match recording {MATCH_NAME} --output recording"));
    expect_failure(&mut server.context.create_command("replay recording"), "--image");
    expect_success(
        &mut server
            .context
            .create_command("replay recording --image oci:layout --output-dir files"),
    );
    assert_eq!(
        fs::read(server.context.output_directory.join("files/data/new")).unwrap(),
        b"written"
    );
}

#[tokio::test]
async fn a_match_keeps_its_image_through_three_host_deaths_without_the_registry() {
    let docker_directory = format!("{}/cluster/image_failover", env!("CARGO_TARGET_TMPDIR"));
    if !enter_wrapper(&["env", &format!("DOCKER_CONFIG={docker_directory}")]) {
        return;
    }
    let context = TestContext::acquire_context("image_failover");
    let image = build_image(&context, "v1");
    let registry = TestRegistry::start_registry(&image);
    registry.lock_state().authentication = Authentication::Bearer;
    let config_path = context.output_directory.join("config.json");
    fs::write(&config_path, registry.format_docker_config(TestRegistry::LOGIN)).unwrap();
    let testbed = context.start_testbed(3).await;
    let options = format!("--image {} --read {}", registry.get_reference(), config_path.display());
    let mut server = start_match(context, testbed, Transport::Tcp, &options).await;
    assert_eq!(registry.count_requests(&image.layer_digests[0]), 1);
    let mut client = server.connect_client().await;
    assert_eq!(
        client.fetch_reply(&format!("read {}", config_path.display())).await,
        "No such file or directory"
    );

    registry.lock_state().is_down = true;
    server.run_command(&format!("match start --name {MATCH_NAME} --tcp {PORT_NUMBER} {options}"));
    for index in 0..3 {
        server.fail_host(Member::Primary).await;
        assert_eq!(client.fetch_reply(&format!("read {index}")).await, format!("v1-{index}"));
    }
    server.assert_no_drift().await;
    let mut search = std::process::Command::new("grep");
    search
        .args(["-rlE", "secret-password|c3R1ZGlv|issued-token", "--devices=skip"])
        .arg(server.testbed.get_directory());
    let output = search.arg(server.context.output_directory.join("logs")).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "");
}

#[tokio::test]
async fn hosts_share_one_pull_and_replace_damaged_files_from_each_other() {
    let context = TestContext::acquire_context("image_pull");
    let images = ["v1", "v2"].map(|version| build_image(&context, version));
    let registry = TestRegistry::start_registry(&images[0]);
    let testbed = context.start_testbed(4).await;
    let pull_on_host = |host: &understudy_launcher::LocalHost| {
        let request = PullImageRequest {
            image: registry.get_reference(),
            image_digest: None,
            host: Some(host.name.clone()),
        };
        testbed.get_client().pull_image(request, |_| {})
    };
    futures_util::future::try_join_all(testbed.list_hosts().iter().map(pull_on_host))
        .await
        .unwrap();
    assert_eq!(registry.count_requests(&images[0].layer_digests[1]), 1);

    registry.push_image(&images[1]);
    let arguments = format!("image pull --json {}", registry.get_reference());
    let report = expect_success(&mut context.create_operator_command(&testbed, &arguments));
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["image_digest"], images[1].get_digest());
    assert_eq!(
        (
            report["hosts"].as_array().unwrap().len(),
            registry.count_requests(&images[1].layer_digests[1])
        ),
        (4, 1)
    );

    registry.lock_state().is_down = true;
    let is_data = |path: &std::path::PathBuf| fs::read(path).unwrap().starts_with(b"v1-1");
    let damaged_path = list_blob_paths(&testbed, 0).into_iter().find(is_data).unwrap();
    fs::write(&damaged_path, vec![b'x'; 100 + (1 << 20)]).unwrap();
    let options = format!(
        "--primary-host {} --image {}",
        testbed.list_hosts()[0].name,
        images[0].get_digest()
    );
    let server = start_match(context, testbed, Transport::Tcp, &options).await;
    assert_eq!(server.connect_client().await.fetch_reply("read 1").await, "v1-1");
    let check_repair = async || {
        ensure!(is_data(&damaged_path), "the file is still damaged");
        Ok(())
    };
    wait_until(check_repair, TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn an_agent_keeps_its_images_through_a_restart_and_refuses_bad_ones() {
    let context = TestContext::acquire_context("image_refusals");
    let mut image = build_image(&context, "v1");
    let reference = image.write_layout(&context.output_directory.join("layout"));
    let mut testbed = context.start_testbed(2).await;
    let run_start = |testbed: &Testbed, options: &str| {
        context.create_operator_command(
            testbed,
            &format!("match start --name bad --tcp {PORT_NUMBER} {options}"),
        )
    };
    let state_directory =
        testbed.get_directory().join(format!("hosts/{}/state", testbed.list_hosts()[0].name));
    let hidden_reference = image.write_layout(&state_directory.join("layout"));
    expect_failure(
        &mut run_start(&testbed, &format!("--image {hidden_reference}")),
        "No such file",
    );
    expect_failure(
        &mut run_start(&testbed, &format!("--image {}", image.get_digest())),
        "no host holds it",
    );
    expect_failure(
        &mut run_start(&testbed, "--image oci:layout --entrypoint absent"),
        "no executable \"absent\"",
    );
    expect_failure(&mut run_start(&testbed, "--image oci:layout --read /"), "it leads to the root");

    expect_success(&mut context.create_operator_command(&testbed, "image pull oci:layout"));
    image.blobs.values_mut().for_each(Vec::clear);
    image.write_layout(&context.output_directory.join("layout"));
    expect_failure(&mut context.create_command("check --image oci:layout"), "it is corrupt");
    (0..2).for_each(|host_index| testbed.kill_host(host_index, DiskContent::Old).unwrap());
    testbed.restart_hosts().await.unwrap();
    let request = StartMatchRequest {
        name: MATCH_NAME.into(),
        image: Some(reference),
        tcp_ports: vec![PORT_NUMBER],
        ..Default::default()
    };
    testbed.get_client().start_match(&request).await.unwrap();
}
