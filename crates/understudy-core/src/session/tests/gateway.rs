//! The ways in which the session of a gateway differs from that of a player.

use std::time::Duration;

use understudy_client::CloseReason;
use understudy_protocol::gateway::{GATEWAY_PORT, create_gateway_claims};
use understudy_protocol::ids::{AgentId, PlayerIndex};
use understudy_protocol::player::stream::StreamSender;
use understudy_protocol::program::Port;
use understudy_protocol::time::HostTime;
use understudy_protocol::time::WallTime;
use understudy_protocol::token::{ConnectToken, TokenClaims};

use super::game::Behavior;
use super::lifecycle::expect_close;
use super::network::Conditions;
use super::world::{TCP_PORT, UDP_PORT, World, get_host_address};

const GATEWAY: AgentId = AgentId(7);

fn add_session(world: &mut World, claims: TokenClaims, port: Port) -> usize {
    let token = ConnectToken { ports: vec![port], ..world.issue_token(claims) };
    world.add_player_with_token(port, token)
}

fn connect_gateway(world: &mut World) -> usize {
    let index = add_session(world, create_gateway_claims(GATEWAY), GATEWAY_PORT);
    world
        .run_until(Duration::from_secs(20), |world| world.players[index].connection.is_connected());
    index
}

#[test]
fn admits_one_gateway_on_its_own_port_and_no_player_there() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    let player_claims =
        TokenClaims { player_id: 0, expires_at: WallTime(u64::MAX), session_limit: 1 };
    let index = add_session(&mut world, player_claims, GATEWAY_PORT);
    expect_close(&mut world, index, CloseReason::UnknownPort);
    let index = add_session(&mut world, create_gateway_claims(GATEWAY), TCP_PORT);
    expect_close(&mut world, index, CloseReason::SessionLimit);

    connect_gateway(&mut world);
    let index = add_session(&mut world, player_claims, TCP_PORT);
    world.run_until(Duration::from_secs(1), |world| world.players[index].connection.is_connected());
    world.crash_primary();
    world.take_over();
    let index = add_session(&mut world, create_gateway_claims(GATEWAY), GATEWAY_PORT);
    expect_close(&mut world, index, CloseReason::SessionLimit);
    assert!(world.backup.sessions.has_gateway());
    assert_eq!(world.backup.sessions.get_player_count(), 1);
}

#[test]
fn delivers_each_frame_once_across_failovers() {
    for seed in 0..10 {
        let mut world = World::new(seed, Conditions::HOSTILE, Behavior::ECHOING);
        connect_gateway(&mut world);
        for _ in 0..3 {
            world.play_for(Duration::from_millis(300));
            world.crash_primary();
            world.play_for(Duration::from_millis(300));
            world.take_over();
        }
        world.wait_for_delivery();
        assert_eq!(world.players[0].update_times.len(), world.players[0].sent_inputs.len());
    }
}

#[test]
fn keeps_a_gateway_through_a_pause_and_replaces_a_dead_one() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.players[0].is_running = false;
    world.run_for(Duration::from_secs(4));
    world.players[0].is_running = true;
    // Time in which the match is paused does not count.
    world.is_backup_responsive = false;
    world.run_for(Duration::from_secs(10));
    world.replace_backup();
    world.run_for(Duration::from_secs(1));
    assert!(world.players[0].connection.is_connected() && world.backup.sessions.has_gateway());

    world.players[0].is_running = false;
    world.run_until(Duration::from_secs(7), |world| !world.backup.sessions.has_gateway());
    connect_gateway(&mut world);
}

#[test]
fn a_primary_that_has_never_heard_the_gateway_pings_it() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.run_for(Duration::from_secs(1));
    world.players[0].is_running = false;
    for _ in 0..3 {
        world.crash_primary();
        world.take_over();
    }
    world.locate_answer = None;
    let (start, primary) = (world.now, get_host_address(world.get_primary().host));
    world.run_for(Duration::from_secs(1));
    assert!(world.iterate_packets(start).any(|packet| packet.source == primary));
}

#[test]
fn a_standby_reports_a_primary_that_answers_no_join_of_a_gateway() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.crash_primary();
    add_session(&mut world, create_gateway_claims(GATEWAY), GATEWAY_PORT);
    let is_unreachable =
        |world: &World| world.backup.sessions.is_primary_unreachable(world.now, HostTime(0));
    assert!(world.run_until(Duration::from_secs(17), is_unreachable) >= Duration::from_secs(15));
}

/// Runs until `condition` holds, with a failover after each `period`, and returns the time that it took.
#[track_caller]
fn run_failovers_until(
    world: &mut World,
    period: Duration,
    condition: impl Fn(&World) -> bool,
) -> Duration {
    let start = world.now;
    loop {
        let failover_at = world.now + period;
        world.run_until(period * 2, |world| condition(world) || world.now >= failover_at);
        if condition(world) {
            return world.now - start;
        }
        assert!(world.now - start < Duration::from_secs(60), "timeout with period={period:?}");
        world.crash_primary();
        world.take_over();
    }
}

#[test]
fn failovers_do_not_restart_the_timeout_of_a_dead_gateway() {
    for period in [1300, 1900, 2500, 4000].map(Duration::from_millis) {
        let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
        connect_gateway(&mut world);
        world.players[0].is_running = false;
        let delay =
            run_failovers_until(&mut world, period, |world| !world.backup.sessions.has_gateway());
        // Each failover repeats the current period: 1 s for the first at most, and 0.2 s for the others.
        let max_delay = 6.8 + 0.2 * delay.div_duration_f64(period).floor();
        assert!((5.0..=max_delay).contains(&delay.as_secs_f64()), "{period:?}: {delay:?}");
    }
}

#[test]
fn failovers_within_one_check_interval_do_not_keep_a_dead_gateway() {
    for period in [600, 1000].map(Duration::from_millis) {
        let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
        connect_gateway(&mut world);
        let start = world.now;
        run_failovers_until(&mut world, period, |world| world.now - start > 20 * period);
        assert!(world.players[0].connection.is_connected() && world.backup.sessions.has_gateway());
        world.players[0].is_running = false;
        let delay =
            run_failovers_until(&mut world, period, |world| !world.backup.sessions.has_gateway());
        assert!((4..12).contains(&delay.as_secs()), "{period:?}: {delay:?}");
    }
}

#[test]
fn failovers_do_not_restart_the_timeout_of_a_dead_player() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 2);
    world.players[0].is_running = false;
    let delay = run_failovers_until(&mut world, Duration::from_millis(7500), |world| {
        world.backup.sessions.get_player_count() < 2
    });
    assert!((30..35).contains(&delay.as_secs()), "{delay:?}");
    assert!(world.players[1].connection.is_connected());
}

#[test]
fn failovers_do_not_restart_the_timeout_of_a_gateway_that_does_not_read() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.players[0].reads_updates = false;
    world.players[0].send_input(Some(b"echoed".to_vec())).unwrap();
    let delay = run_failovers_until(&mut world, Duration::from_millis(4500), |world| {
        !world.backup.sessions.has_gateway()
    });
    assert!((14..20).contains(&delay.as_secs()), "{delay:?}");
}

#[test]
fn a_failover_and_a_freeze_do_not_count_against_a_paused_gateway() {
    for offset in (0..1000).step_by(100).map(Duration::from_millis) {
        let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
        connect_gateway(&mut world);
        // The pauses do not add up, since the gateway answers between them.
        for _ in 0..3 {
            world.run_for(Duration::from_secs(1) + offset);
            world.players[0].is_running = false;
            world.run_for(Duration::from_millis(3900));
            world.crash_primary();
            world.run_for(Duration::from_secs(3));
            world.take_over();
            world.is_backup_responsive = false;
            world.run_for(Duration::from_secs(10));
            world.is_backup_responsive = true;
            world.run_for(Duration::from_millis(50));
            world.players[0].is_running = true;
        }
        world.run_for(Duration::from_secs(8));
        assert!(world.players[0].connection.is_connected(), "offset={offset:?}");
    }
}

#[test]
fn a_later_primary_knows_the_gateway_that_has_timed_out() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.players[0].is_running = false;
    world.run_until(Duration::from_secs(7), |world| !world.backup.sessions.has_gateway());
    for _ in 0..2 {
        world.crash_primary();
        world.take_over();
    }
    assert_eq!(world.get_primary().sessions.get_unresponsive_gateway(), Some(GATEWAY));

    let index = connect_gateway(&mut world);
    world.players[index].close(world.now);
    world.run_until(Duration::from_secs(1), |world| !world.backup.sessions.has_gateway());
    assert_eq!(world.get_primary().sessions.get_unresponsive_gateway(), None);
}

#[test]
fn replaces_a_gateway_that_sends_but_does_not_receive() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.players[0].is_deaf = true;
    world.players[0].send_input(Some(b"echoed".to_vec())).unwrap();
    world.run_until(Duration::from_secs(20), |world| {
        assert!(!world.backup.sessions.is_primary_unreachable(world.now, HostTime(0)));
        !world.backup.sessions.has_gateway()
    });
}

#[test]
fn a_gateway_does_not_outvote_the_players() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.connect_players(UDP_PORT, 3);
    world.players[1..3].iter_mut().for_each(|player| player.is_deaf = true);
    let timeout = Duration::from_secs(3);
    world.run_until(timeout, |world| {
        world.backup.sessions.is_primary_unreachable(world.now, HostTime(0))
    });
}

#[test]
fn keeps_a_gateway_that_reads_although_its_backlog_exceeds_1_mib() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    let start = world.now;
    let link = world.get_primary().sessions.links.get_mut(PlayerIndex(0)).unwrap();
    for second in 1..40 {
        let offset = second * 500_000;
        link.updates = StreamSender::new(offset, offset);
        (link.committed.update_length, link.idle_check_count) = (offset + (1_200 << 10), 0);
        link.resume_checks(start + Duration::from_secs(second - 1));
        link.handle_timeout(start + Duration::from_millis(1_000 * second + 200));
    }
    assert_eq!(link.leave_reason, None);
}
