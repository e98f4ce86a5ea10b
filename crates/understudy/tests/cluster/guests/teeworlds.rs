//! Debian's Teeworlds and DDNet servers survive host deaths while their real clients play.
//!
//! These clients log nothing while they are connected. So a key makes the client send a chat message,
//! which it logs only when the server has sent it back.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use tokio::process::Command;
use understudy_bench::wait::wait_until;
use understudy_images::testing::{LayerBuilder, TestImage, TestRegistry};
use understudy_protocol::program::{Port, ProgramSpec, Transport};
use understudy_testing::{assert_success, enter_network_namespace};

use super::images::{copy_host_files, start_match};
use super::proxied_match::{FAILING_MEMBERS, MATCH_NAME, PORT_NUMBER, ProxiedMatch, TIMEOUT};
use crate::display::Display;
use crate::harness::TestContext;

const CHAT_LINE: &str = "probe: ping";
const JOIN_LINE: &str = "player has entered the game";
/// The time for which a movement key is held before each chat message.
const MOVE_DURATION: Duration = Duration::from_millis(600);

const SERVER_SETTINGS: &str = "sv_register 0; sv_map dm1; sv_spamprotection 0";
const CLIENT_SETTINGS: &str = "gfx_fullscreen 0; gfx_screen_width 640; gfx_screen_height 480; \
    snd_enable 0; cl_show_welcome 0; player_name probe; bind p say ping";
const TEEWORLDS_CLIENT: [&str; 2] =
    ["teeworlds", "cl_version_server 127.0.0.1; gfx_limitfps 1; gfx_maxfps 30"];

const START_SCRIPT: &str = r#"#!/usr/bin/env bash
set -e
mkdir -p /data && cd /data
echo "$SETTINGS; sv_name $(basename "$0")" | tr ';' '\n' > server.cfg
chown -R 5:60 .
HOME=/data setpriv --reuid 5 --regid 60 --clear-groups teeworlds-server -f server.cfg 2>&1 | tee /server.log
"#;

async fn check_host_deaths(
    [server_name, server_settings]: [&str; 2],
    [client_name, client_settings]: [&str; 2],
) {
    let settings = format!("{SERVER_SETTINGS}; {server_settings}; sv_port {PORT_NUMBER}");
    let program = ProgramSpec {
        ports: vec![Port { transport: Transport::Udp, number: PORT_NUMBER }],
        ..ProgramSpec::new(format!("/usr/games/{server_name}"), vec![settings])
    };
    let context = TestContext::acquire_context(client_name);
    let server = ProxiedMatch::start_match(context, &program).await;
    play_through_host_deaths(server, [client_name, client_settings]).await;
}

async fn play_through_host_deaths(
    mut server: ProxiedMatch,
    [client_name, client_settings]: [&str; 2],
) -> ProxiedMatch {
    let log_path = server.context.output_directory.join("client.log");
    let display = Display::start_display().await;
    let mut command = Command::new(format!("/usr/games/{client_name}"));
    command.arg(format!("{CLIENT_SETTINGS}; {client_settings}; connect {}", server.address));
    let _client = display.spawn_client(&mut command, server.testbed.get_directory(), &log_path);
    server.wait_for_console(JOIN_LINE).await;

    for member in FAILING_MEMBERS {
        wait_for_play(&display, &log_path).await;
        server.fail_host(member).await;
    }
    wait_for_play(&display, &log_path).await;
    server.assert_no_drift().await;
    let console = server.wait_for_console(JOIN_LINE).await;
    assert_eq!(console.matches(JOIN_LINE).count(), 1, "{console}");
    assert!(!console.contains("client dropped"), "{console}");
    server
}

/// Moves, jumps, fires and chats until two further chat messages have come back.
async fn wait_for_play(display: &Display, log_path: &Path) {
    let count_messages =
        || String::from_utf8_lossy(&std::fs::read(log_path).unwrap()).matches(CHAT_LINE).count();
    let expected_count = count_messages() + 2;
    let actions = format!(
        "mousemove 320 240 keydown d key space click 1 sleep {} keyup d key p",
        MOVE_DURATION.as_secs_f64()
    );
    let check_messages = async || {
        let mut command = Command::new("xdotool");
        command.args(actions.split(' ')).env("DISPLAY", display.get_name());
        assert_success(command.output().await?);
        ensure!(count_messages() >= expected_count, "{log_path:?} lacks a new {CHAT_LINE:?}");
        Ok(())
    };
    wait_until(check_messages, TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn teeworlds_client_plays_through_three_host_deaths() {
    if enter_network_namespace() {
        check_host_deaths(["teeworlds-server", "sv_inactivekick_time 0"], TEEWORLDS_CLIENT).await;
    }
}

#[tokio::test]
async fn ddnet_client_plays_through_three_host_deaths() {
    if enter_network_namespace() {
        let client_settings = "gfx_backend OpenGL; gfx_refresh_rate 30; cl_refresh_rate 120; \
            cl_download_skins 0; cl_reconnect_timeout 0";
        check_host_deaths(["DDNet-Server", "sv_spam_mute_duration 0"], ["DDNet", client_settings])
            .await;
    }
}

#[tokio::test]
async fn an_image_with_tini_a_script_and_tee_plays_through_three_host_deaths() {
    if !enter_network_namespace() {
        return;
    }
    let tools = ["tini", "env", "bash", "mkdir", "basename", "tr", "chown", "setpriv", "tee"];
    let tools = tools.map(|name| format!("/usr/bin/{name}"));
    let game = ["/usr/games/teeworlds-server", "/usr/share/games/teeworlds/data/maps/dm1.map"];
    let layers = [
        copy_host_files(&tools.each_ref().map(String::as_str)),
        copy_host_files(&game).add_directory("usr/share/games/teeworlds/data/mapres", 0o755),
        LayerBuilder::default().add_file("start.sh", 0o755, START_SCRIPT),
    ];
    let settings =
        format!("SETTINGS={SERVER_SETTINGS}; sv_inactivekick_time 0; sv_port {PORT_NUMBER}");
    let config = serde_json::json!({
        "Entrypoint": ["tini", "-g", "--"], "Cmd": ["/start.sh"], "Env": ["PATH=/usr/bin:/usr/games", settings],
    });
    let registry = TestRegistry::start_registry(&TestImage::new(config, &layers));
    let context = TestContext::acquire_context("teeworlds_image");
    let testbed = context.start_testbed(3).await;
    let options = format!("--image {}", registry.get_reference());
    let server = start_match(context, testbed, Transport::Udp, &options).await;
    registry.lock_state().is_down = true;

    let server = play_through_host_deaths(server, TEEWORLDS_CLIENT).await;
    server.run_command(&format!("match stop {MATCH_NAME}"));
    server.run_command(&format!("match files {MATCH_NAME} --output-dir files"));
    let log = std::fs::read_to_string(server.context.output_directory.join("files/server.log"));
    assert_eq!(log.unwrap().matches(JOIN_LINE).count(), 1);
}
