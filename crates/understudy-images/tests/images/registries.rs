//! Pulling from registries: one that can misbehave, and the reference implementation.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use understudy_images::testing::{Authentication, TestRegistry};
use understudy_testing::enter_wrapper;

use crate::*;

fn create_game_image() -> TestImage {
    create_image(&[create_layer().add_file("map", 0o644, generate_bytes(1, 100_000))])
}

impl Fixture {
    fn write_docker_config(&mut self, text: &str) {
        let path =
            self.options.docker_config_path.insert(self.directory.path().join("config.json"));
        fs::write(path, text).unwrap();
    }

    #[track_caller]
    fn assert_pull(&self, registry: &TestRegistry) {
        let image = self.import_reference(&registry.get_reference()).unwrap();
        assert_eq!(self.list_tree(&image), ["map=100000 bytes"]);
    }
}

#[test]
fn logs_in_with_the_credentials_of_docker_and_never_reports_them() {
    for authentication in [Authentication::Basic, Authentication::Bearer] {
        let (mut fixture, registry) =
            (Fixture::new(), TestRegistry::start_registry(&create_game_image()));
        registry.lock_state().authentication = authentication;
        fixture.assert_refusal(&registry.get_reference(), "Docker has no credentials");
        fixture.write_docker_config(&registry.format_docker_config("studio:wrong-password"));
        let message = fixture.assert_refusal(&registry.get_reference(), "401 Unauthorized");
        assert!(!message.contains("wrong-password") && !message.contains("c3R1ZGlv"), "{message}");
        fixture.write_docker_config(&registry.format_docker_config(TestRegistry::LOGIN));
        fixture.assert_pull(&registry);
    }
}

#[test]
fn asks_a_credential_helper() {
    let helper_directory =
        std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("credential-helper");
    let search_path =
        format!("PATH={}:{}", helper_directory.display(), std::env::var("PATH").unwrap());
    if !enter_wrapper(&["env", &search_path]) {
        return;
    }
    let helper_path = helper_directory.join("docker-credential-test");
    fs::create_dir_all(helper_directory).unwrap();
    let script = "#!/bin/sh\ncat >/dev/null; echo '{\"Username\":\"studio\",\"Secret\":\"secret-password\"}'";
    fs::write(&helper_path, script).unwrap();
    fs::set_permissions(helper_path, fs::Permissions::from_mode(0o755)).unwrap();
    let (mut fixture, registry) =
        (Fixture::new(), TestRegistry::start_registry(&create_game_image()));
    registry.lock_state().authentication = Authentication::Bearer;
    fixture.write_docker_config(
        &json!({"credHelpers": {registry.address.to_string(): "test"}}).to_string(),
    );
    fixture.assert_pull(&registry);
}

#[test]
fn the_storage_behind_a_redirect_gets_no_credentials() {
    let [registry, storage] = [(); 2].map(|()| TestRegistry::start_registry(&create_game_image()));
    let mut fixture = Fixture::new();
    fixture.write_docker_config(&registry.format_docker_config(TestRegistry::LOGIN));
    registry.lock_state().authentication = Authentication::Basic;
    registry.lock_state().storage_address = Some(storage.address);
    storage.lock_state().authentication = Authentication::Bearer;
    fixture.assert_refusal(&registry.get_reference(), "401 Unauthorized");
    storage.lock_state().authentication = Authentication::None;
    fixture.assert_pull(&registry);
    assert_eq!(["/blobs/", "authorization"].map(|text| storage.count_requests(text)), [3, 0]);
}

#[test]
fn resumes_a_download_as_long_as_each_connection_brings_bytes() {
    let (fixture, registry) = (Fixture::new(), TestRegistry::start_registry(&create_game_image()));
    registry.lock_state().max_blob_bytes = Some(0);
    fixture.assert_refusal(&registry.get_reference(), "broke off after 0 bytes");
    registry.lock_state().max_blob_bytes = Some(30_000);
    fixture.assert_pull(&registry);
    assert_eq!(registry.count_requests("range: bytes="), 3);
}

#[test]
fn downloads_a_layer_again_only_if_one_of_its_files_is_gone() {
    let base = create_layer()
        .add_file("map", 0o644, generate_bytes(1, 1 << 20))
        .add_file("rules", 0o644, "1");
    let versions = [
        (create_layer().add_file(".wh.map", 0, ""), 1, &["rules=1"][..]),
        (
            create_layer().add_file("rules", 0o644, "2").add_file("a", 0o644, ""),
            2,
            &["a=", "map=1048576 bytes", "rules=2"],
        ),
        (create_layer(), 2, &["map=1048576 bytes", "rules=1"]),
    ];
    let (fixture, registry) = (Fixture::new(), TestRegistry::start_registry(&create_game_image()));
    for (changes, expected_count, expected_tree) in versions {
        let image = create_image(&[base.clone(), changes]);
        registry.push_image(&image);
        let stored_image = fixture.import_reference(&registry.get_reference()).unwrap();
        assert_eq!(fixture.list_tree(&stored_image), expected_tree);
        assert_eq!(registry.count_requests(&image.layer_digests[0]), expected_count);
    }
}

#[test]
fn contacts_only_a_registry_that_is_listed_or_has_a_login() {
    let (mut fixture, registry) =
        (Fixture::new(), TestRegistry::start_registry(&create_game_image()));
    fixture.options.registries.entries = vec![registry.address.ip().to_string()];
    fixture.assert_refusal(&registry.get_reference(), "may not contact the registry");
    assert_eq!(registry.count_requests(""), 0);
    fixture.options.registries.entries = vec![format!("http://{}", registry.address)];
    fixture.assert_pull(&registry);
    fixture.options.registries.entries.clear();
    fixture.write_docker_config(&registry.format_docker_config(TestRegistry::LOGIN));
    fixture.assert_pull(&registry);
}

#[test]
fn refuses_an_absent_tag_a_forged_manifest_and_a_dead_registry() {
    let (fixture, mut image) = (Fixture::new(), create_game_image());
    let digest = image.get_digest().to_owned();
    image.blobs.get_mut(&digest).unwrap().push(b' ');
    let registry = TestRegistry::start_registry(&image);
    fixture
        .assert_refusal(&format!("{}/game:absent", registry.address), "not found in the registry");
    fixture.assert_refusal(
        &format!("{}/game@{}", registry.address, image.get_digest()),
        "it is corrupt",
    );
    let message =
        fixture.assert_refusal(&format!("user:password@{}", registry.get_reference()), "expected");
    assert!(!message.contains("password"), "{message}");
    registry.lock_state().is_down = true;
    fixture.assert_refusal(&registry.get_reference(), "cannot reach the registry");
}

#[test]
fn pulls_from_the_reference_registry_over_tls_with_a_password() {
    if !understudy_testing::enter_network_namespace() {
        return;
    }
    let mut fixture = Fixture::new();
    let directory = fixture.directory.path().to_owned();
    fixture.write_layout(&create_game_image());
    let script = r#"
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=localhost \
            -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE -keyout key.pem -out ca.crt
        htpasswd -Bbc users studio secret-password
        echo "{version: 0.1, storage: {filesystem: {rootdirectory: data}}, auth: {htpasswd: {realm: test, path: users}},
            http: {addr: '127.0.0.1:5000', tls: {certificate: ca.crt, key: key.pem}}}" > config.yml
        setpriv --pdeathsig KILL docker-registry serve config.yml > registry.log 2>&1 &
        login() { skopeo login --cert-dir . --authfile config.json -u studio -p secret-password localhost:5000; }
        for attempt in $(seq 300); do login && break; sleep 0.1; done
        skopeo --insecure-policy copy --quiet --format v2s2 --dest-cert-dir . --authfile config.json \
            oci:layout docker://localhost:5000/studio/game:v1
        touch ready; exec cat"#;
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(&directory).stdin(std::process::Stdio::piped());
    let mut server = command.spawn().unwrap();
    let is_ready = || {
        assert_eq!(server.try_wait().unwrap(), None);
        directory.join("ready").exists()
    };
    understudy_testing::wait_until(is_ready, std::time::Duration::from_secs(90));
    fixture.options.docker_config_path = Some(directory.join("config.json"));
    fixture.assert_refusal("localhost:5000/studio/game:v1", "invalid peer certificate");

    let script = "mount -t tmpfs tmpfs /etc && mkdir -p /etc/docker/certs.d/localhost:5000 &&
        cp ca.crt /etc/docker/certs.d/localhost:5000 && echo '127.0.0.1 localhost' > /etc/hosts";
    understudy_testing::expect_success(
        Command::new("sh").args(["-c", script]).current_dir(&directory),
    );
    let image = fixture.import_reference("localhost:5000/studio/game:v1").unwrap();
    assert_eq!(fixture.list_tree(&image), ["map=100000 bytes"]);
    drop(server.stdin.take());
    server.wait().unwrap();
}
