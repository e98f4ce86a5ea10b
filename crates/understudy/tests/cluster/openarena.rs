//! Debian's OpenArena server survives host deaths while its real client plays through the proxy.
//!
//! It needs the packages openarena, openarena-server, xvfb, libgl1-mesa-dri and iproute2.

use std::net::UdpSocket;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use tokio::process::Command;
use understudy_bench::testbed::child::ChildProcess;
use understudy_bench::wait::wait_until;
use understudy_testing::{enter_network_namespace, expect_success};

use crate::display::Display;
use crate::harness::{TestContext, replace_host, stop_member_host};

const TIMEOUT: Duration = Duration::from_secs(90);
/// Three seconds of play.
const PLAYED_PACKET_COUNT: usize = 60;
const RELAY_ADDRESS: &str = "127.0.0.1:27970";
const JOIN_LINE: &str = "probe^7 entered the game";

const SERVER_ARGUMENTS: &str = "+set dedicated 1 +set net_enabled 1 +set net_ip 127.0.0.1 +set net_port 27960 \
    +set sv_maxclients 16 +set bot_enable 1 +set fraglimit 0 +set timelimit 0 +map oa_dm1 +addbot Grism 4 +addbot Sarge 4";
const CLIENT_ARGUMENTS: &str = "+set r_fullscreen 0 +set r_mode 0 +set s_initsound 0 +set cl_renderer opengl1 \
    +set com_maxfps 30 +set net_enabled 1 +set net_port 27961 +set name probe +set showpackets 1 +set showdrop 1 \
    +set cl_timeout 10";
const NO_REGISTRATION_ARGUMENTS: [&str; 6] = ["+set", "sv_master1", "", "+set", "sv_master2", ""];

#[tokio::test]
async fn real_client_survives_three_host_deaths_without_loss_and_the_death_of_its_relay() {
    if !enter_network_namespace() {
        return;
    }
    let context = TestContext::acquire_context("openarena");
    let mut testbed = context.start_testbed(4).await;
    let mut command = context.create_operator_command(&testbed,
        "match start --name openarena --udp 27960 --read /usr/share/games/openarena --read /etc/openarena-server \
         -- /usr/games/openarena-server",
    );
    command.args(NO_REGISTRATION_ARGUMENTS).args(SERVER_ARGUMENTS.split_whitespace());
    expect_success(&mut command);
    let arguments = format!("proxy openarena={RELAY_ADDRESS} --relay-group eu");
    let mut relay_command = Command::from(context.create_operator_command(&testbed, &arguments));
    let (relay, _) = ChildProcess::start_server(&mut relay_command, "ready").await.unwrap();

    let display = Display::start_display().await;
    let log_path = context.output_directory.join("client.log");
    let mut command = Command::new("/usr/games/openarena");
    command.args(NO_REGISTRATION_ARGUMENTS).args(CLIENT_ARGUMENTS.split_whitespace());
    command.arg("+connect").arg(RELAY_ADDRESS);
    let _client = display.spawn_client(&mut command, testbed.get_directory(), &log_path);
    wait_for_play(&log_path).await;

    // The primary, then the backup, then the primary again.
    for fails_primary in [true, false, true] {
        let host_index = stop_member_host(&mut testbed, fails_primary).await;
        wait_for_play(&log_path).await;
        replace_host(&mut testbed, host_index).await;
    }

    let log = read_log(&log_path);
    assert_eq!(log.matches(JOIN_LINE).count(), 1);
    for line in log.lines() {
        assert!(
            !["Dropped", "Out of order", "timed out"].iter().any(|text| line.contains(text)),
            "{line}"
        );
    }
    for pair in list_sequence_numbers(&log).windows(2) {
        assert_eq!(pair[1], pair[0] + 1);
    }

    // The relay and the host of the primary die at once. Packets may be lost, but none is repeated.
    let primary = testbed.wait_until_settled().await.unwrap().remove(0).primary;
    testbed.stop_host(testbed.find_host(primary.as_deref()).unwrap()).unwrap();
    drop(relay);
    let bind_address = async || Ok(UdpSocket::bind(RELAY_ADDRESS).map(drop)?);
    wait_until(bind_address, TIMEOUT).await.unwrap();
    let _relay = ChildProcess::start_server(&mut relay_command, "ready").await.unwrap();
    wait_for_play(&log_path).await;
    let log = read_log(&log_path);
    assert_eq!(log.matches(JOIN_LINE).count(), 1);
    assert!(!log.contains("Out of order") && !log.contains("timed out"));
    assert!(list_sequence_numbers(&log).is_sorted());
}

/// Returns the complete lines of the log.
fn read_log(path: &Path) -> String {
    let bytes = std::fs::read(path).unwrap();
    let length = bytes.iter().rposition(|&byte| byte == b'\n').unwrap_or(0);
    String::from_utf8_lossy(&bytes[..length]).into_owned()
}

/// Returns the sequence numbers of the packets that arrived after the join. The fragments of one
/// packet share a number.
fn list_sequence_numbers(log: &str) -> Vec<u32> {
    let lines = log
        .lines()
        .skip_while(|line| !line.contains(JOIN_LINE))
        .filter(|line| line.contains("client recv"));
    let parse_line = |line: &str| line.split_once("s=")?.1.split_whitespace().next()?.parse().ok();
    let mut numbers: Vec<u32> = lines.filter_map(parse_line).collect();
    numbers.dedup();
    numbers
}

async fn wait_for_play(log_path: &Path) {
    let count_packets = || list_sequence_numbers(&read_log(log_path)).len();
    let expected_count = count_packets() + PLAYED_PACKET_COUNT;
    let check_packets = async || {
        ensure!(
            count_packets() >= expected_count,
            "{} shows {} of {expected_count} packets",
            log_path.display(),
            count_packets()
        );
        Ok(())
    };
    wait_until(check_packets, TIMEOUT).await.unwrap();
}
