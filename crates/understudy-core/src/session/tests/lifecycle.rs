//! The ways in which a session ends.

use std::time::Duration;

use understudy_client::{CloseReason, DisconnectReason, ExitStatus};
use understudy_protocol::player::LocateAnswer;
use understudy_protocol::player::message::JoinCookie;
use understudy_protocol::player::packet::SessionIdentity;

use super::game::{ABORT_COMMAND, Behavior, CLOSE_COMMAND};
use super::network::Conditions;
use super::world::{Player, TCP_PORT, UDP_PORT, World};

#[track_caller]
pub fn expect_close(world: &mut World, index: usize, reason: CloseReason) {
    let timeout = Duration::from_secs(20);
    world.run_until(timeout, |world| world.players[index].disconnect_reason.is_some());
    assert_eq!(world.players[index].disconnect_reason, Some(DisconnectReason::Closed(reason)));
}

#[test]
fn a_leaving_player_has_its_inputs_applied_first() {
    let mut world = World::new(1, Conditions::HOSTILE, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.play_for(Duration::from_secs(1));
    world.players[0].close(world.now);
    expect_close(&mut world, 0, CloseReason::Left);
    assert!(world.players[0].are_inputs_acknowledged());
    assert_eq!(world.backup.sessions.get_player_count(), 0);
}

#[test]
fn a_close_by_the_program_follows_all_updates() {
    for seed in 0..20 {
        let mut world = World::new(seed, Conditions::HOSTILE, Behavior::ECHOING);
        world.add_player(TCP_PORT);
        world.players[0].send_input(Some(vec![1; 50_000])).unwrap();
        world.players[0].send_input(Some(CLOSE_COMMAND.to_vec())).unwrap();
        expect_close(&mut world, 0, CloseReason::ClosedByProgram);
        assert_eq!(world.players[0].update_times.len(), 2);
        assert!(world.players[0].are_inputs_acknowledged());
    }
}

#[test]
fn a_player_that_stops_reading_is_disconnected_without_a_gap() {
    let mut world = World::new(2, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 2);
    world.players[0].reads_updates = false;
    world.play_for(Duration::from_secs(20));
    assert_eq!(world.backup.sessions.get_player_count(), 1);
    world.players[0].reads_updates = true;
    expect_close(&mut world, 0, CloseReason::TooSlow);
    assert!(world.players[0].update_times.len() > 400);
    assert!(world.players[1].connection.is_connected());
}

#[test]
fn a_player_that_sends_but_does_not_receive_is_disconnected() {
    let mut world = World::new(7, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.players[0].is_deaf = true;
    world.play_for(Duration::from_secs(20));
    assert_eq!(world.backup.sessions.get_player_count(), 0);
    world.players[0].is_deaf = false;
    expect_close(&mut world, 0, CloseReason::TooSlow);
}

#[test]
fn a_player_learns_the_close_reason_from_any_later_primary() {
    // The second successor has never run the step of the leave, and has the reason from its seed.
    for takeover_count in 1..=2 {
        let mut world = World::new(8, Conditions::PERFECT, Behavior::TICKING);
        world.connect_players(UDP_PORT, 2);
        world.players[0].is_deaf = true;
        world.players[1].is_running = false;
        world.players[0].send_input(Some(vec![1])).unwrap();
        world.run_for(Duration::from_secs(35));
        assert_eq!(world.backup.sessions.get_player_count(), 0);
        for _ in 0..takeover_count {
            world.crash_primary();
            world.take_over();
        }
        world.players[0].is_deaf = false;
        world.players[1].is_running = true;
        expect_close(&mut world, 0, CloseReason::TooSlow);
        expect_close(&mut world, 1, CloseReason::IdleTimeout);
        assert!(world.players[0].are_inputs_acknowledged());
    }
}

#[test]
fn a_successor_does_not_admit_an_ended_session_again() {
    let mut world = World::new(9, Conditions::PERFECT, Behavior::ECHOING);
    world.join_timeout = Duration::from_secs(60);
    world.add_player(UDP_PORT);
    // The player never receives the acceptance, so it still repeats its join after the session's end.
    world.run_until(Duration::from_secs(1), |world| world.players[0].is_join_committed);
    world.players[0].is_running = false;
    world.run_for(Duration::from_secs(35));
    assert!(!world.players[0].connection.is_connected());
    world.crash_primary();
    world.take_over();
    world.players[0].is_running = true;
    expect_close(&mut world, 0, CloseReason::IdleTimeout);
}

#[test]
fn a_player_that_cannot_take_the_rate_of_updates_is_disconnected() {
    // The link carries about 430 kB/s. The first rate reaches the absolute limit of the backlog, and
    // the second the sustained one.
    for (update_bytes, timeout_seconds) in [(60_000, 8), (18_000, 24)] {
        let behavior = Behavior { tick_update_bytes: Some(update_bytes), ..Behavior::TICKING };
        let conditions =
            Conditions { one_way_delay: Duration::from_millis(300), ..Conditions::PERFECT };
        let mut world = World::new(3, conditions, behavior);
        world.connect_players(UDP_PORT, 1);
        world.run_for(Duration::from_secs(timeout_seconds));
        assert_eq!(world.backup.sessions.get_player_count(), 0);
        expect_close(&mut world, 0, CloseReason::TooSlow);
    }
}

#[test]
fn the_backlog_of_a_match_disconnects_the_players_that_are_furthest_behind() {
    let mut world = World::new(3, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 100);
    world.players[1..].iter_mut().for_each(|player| player.is_running = false);
    world.crash_primary();
    world.backup.game.behavior.tick_update_bytes = Some(60_000);
    world.take_over();
    world.run_for(Duration::from_millis(400));
    // The successor has the count from its snapshot.
    world.crash_primary();
    world.take_over();
    world.crash_primary();
    world.take_over();
    assert_eq!(world.backup.sessions.get_player_count(), 100);
    world.run_for(Duration::from_millis(500));
    let state_bytes = world.backup.sessions.encode_state().len() as u64;
    assert!(state_bytes < crate::session::backlog::MAX_MATCH_BACKLOG_BYTES + (8 << 20));
    assert!((50..100).contains(&world.backup.sessions.get_player_count()));
    assert!(world.players[0].connection.is_connected());
}

#[test]
fn a_large_backlog_is_encoded_in_parts_and_again_after_a_step() {
    const PART_BYTES: usize = 1 << 20;
    let behavior = Behavior { tick_update_bytes: Some(60_000), ..Behavior::TICKING };
    let mut world = World::new(3, Conditions::PERFECT, behavior);
    world.connect_players(UDP_PORT, 20);
    world.players.iter_mut().for_each(|player| player.is_running = false);
    world.run_for(Duration::from_millis(200));
    let mut encoder = crate::session::StateEncoder::default();
    assert_eq!(world.backup.sessions.continue_encoding(&mut encoder, PART_BYTES), None);

    world.run_for(Duration::from_millis(100));
    let sessions = &world.backup.sessions;
    let mut parts =
        (1..100).map(|count| (count, sessions.continue_encoding(&mut encoder, PART_BYTES)));
    let (part_count, state) = parts.find_map(|(count, state)| Some((count, state?))).unwrap();
    assert!(state == sessions.encode_state());
    assert!(part_count > 4 && part_count == state.len().div_ceil(PART_BYTES), "{part_count} parts");
    let sessions = &mut world.backup.sessions;
    sessions.restore_state(&state, understudy_protocol::ids::Step(1)).unwrap();
    assert!(state == sessions.encode_state());
}

#[test]
fn an_aborted_stream_gets_no_end_even_if_the_match_ends() {
    let mut world = World::new(3, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.players[0].is_deaf = true;
    for input in [b"answer", super::game::ABORT_COMMAND] {
        world.players[0].send_input(Some(input.to_vec())).unwrap();
    }
    world.run_for(Duration::from_millis(100));
    world.get_primary().sessions.end_match(&ExitStatus::Exited(0));
    world.players[0].is_deaf = false;
    expect_close(&mut world, 0, CloseReason::ClosedByProgram);
    assert_eq!(world.players[0].update_times.len(), 1);
}

#[test]
fn an_idle_session_expires_and_its_player_learns_why() {
    let mut world = World::new(4, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 2);
    world.players[0].is_running = false;
    world.run_for(Duration::from_secs(28));
    assert_eq!(world.backup.sessions.get_player_count(), 2);
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.backup.sessions.get_player_count(), 1);
    world.players[0].is_running = true;
    expect_close(&mut world, 0, CloseReason::IdleTimeout);
    assert!(world.players[1].connection.is_connected());
}

#[test]
fn the_end_of_the_match_follows_the_last_updates_also_after_a_takeover() {
    for seed in 0..20 {
        let mut world = World::new(seed, Conditions::HOSTILE, Behavior::TICKING);
        world.connect_players(UDP_PORT, 4);
        world.play_for(Duration::from_secs(1));
        world.crash_primary();
        world.backup.game.behavior.tick_update_bytes = None;
        world.take_over();
        let status = ExitStatus::Exited(3);
        world.get_primary().sessions.end_match(&status);
        assert!(!world.get_primary().sessions.is_flushed());
        let late_index = world.add_player(UDP_PORT);
        for index in 0..=late_index {
            expect_close(&mut world, index, CloseReason::MatchEnded(status.clone()));
        }
        assert!(world.players.iter().all(Player::has_all_updates));
        assert!(world.get_primary().sessions.is_flushed());
    }
}

#[test]
fn a_tcp_player_that_pauses_its_reads_after_the_exit_gets_its_whole_stream() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.players[0].reads_updates = false;
    for _ in 0..10 {
        while world.players[0].send_input(Some(vec![1; 10_000])).is_ok() {}
        world.run_for(Duration::from_millis(100));
    }
    world.get_primary().game.behavior.reads_inputs = false;
    world.backup.game.behavior.reads_inputs = false;
    let status = ExitStatus::Exited(0);
    world.get_primary().sessions.end_match(&status);
    world.run_for(Duration::from_secs(60));
    world.players[0].reads_updates = true;
    expect_close(&mut world, 0, CloseReason::MatchEnded(status));
    assert!(world.players[0].has_all_updates());
}

#[test]
fn a_cut_session_whose_reason_is_evicted_is_not_told_that_the_match_has_ended() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.players[0].send_input(Some(vec![1])).unwrap();
    world.advance_time();
    world.players[0].is_running = false;
    world.run_for(Duration::from_secs(35));
    world.connect_players(UDP_PORT, 1100);
    let now = world.now;
    world.players[1..].iter_mut().for_each(|player| player.close(now));
    world.run_for(Duration::from_millis(100));
    world.get_primary().sessions.end_match(&ExitStatus::Exited(0));
    world.players[0].is_running = true;
    expect_close(&mut world, 0, CloseReason::UnknownSession);
    assert!(!world.players[0].has_all_updates());
}

#[test]
fn a_closed_session_ends_if_its_player_reads_nothing_and_is_blocked_in_a_send() {
    for is_blocked in [false, true] {
        let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
        world.connect_players(TCP_PORT, 1);
        world.players[0].reads_updates = false;
        for input in vec![vec![1; 60_000]; 5].into_iter().chain([CLOSE_COMMAND.to_vec()]) {
            world.players[0].send_input(Some(input)).unwrap();
            world.run_for(Duration::from_millis(200));
        }
        while world.players[0].send_input(Some(vec![1; 16_000])).is_ok() && is_blocked {}
        world.run_for(Duration::from_secs(40));
        world.players[0].reads_updates = true;
        let reason = if is_blocked { CloseReason::TooSlow } else { CloseReason::ClosedByProgram };
        expect_close(&mut world, 0, reason);
    }
}

#[test]
fn a_reset_session_ends_although_its_player_reads_nothing() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.players[0].reads_updates = false;
    for input in vec![vec![1; 60_000]; 5].into_iter().chain([ABORT_COMMAND.to_vec()]) {
        world.players[0].send_input(Some(input)).unwrap();
        world.run_for(Duration::from_millis(200));
    }
    world.run_for(Duration::from_secs(20));
    assert_eq!(world.backup.sessions.get_player_count(), 0);
}

#[test]
fn the_last_acknowledgement_of_a_tcp_player_is_logged_before_its_leave() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.players[0].send_input(Some(b"result".to_vec())).unwrap();
    world.run_until(Duration::from_secs(1), |world| !world.players[0].update_times.is_empty());
    let now = world.now;
    world.players[0].close(now);
    expect_close(&mut world, 0, CloseReason::Left);
    assert_eq!(world.backup.game.abandoned_byte_count, 0);
}

#[test]
fn any_agent_reports_a_lost_match() {
    let mut world = World::new(5, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.crash_primary();
    world.locate_answer = Some(LocateAnswer::Lost);
    expect_close(&mut world, 0, CloseReason::MatchLost);
}

#[test]
fn a_client_times_out_if_no_agent_answers() {
    let mut world = World::new(6, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.crash_primary();
    world.locate_answer = None;
    world.add_player(UDP_PORT);
    world.run_for(Duration::from_secs(16 * 60));
    assert_eq!(world.players[0].disconnect_reason, Some(DisconnectReason::SilenceTimeout));
    assert_eq!(world.players[1].disconnect_reason, Some(DisconnectReason::JoinTimeout));
}

#[test]
fn the_join_of_a_relayed_upload_outlasts_a_freeze() {
    for (has_route, is_finished) in [(true, false), (false, true), (false, false)] {
        let mut world = World::new(8, Conditions::PERFECT, Behavior::TICKING);
        world.connect_players(TCP_PORT, 1);
        world.crash_primary();
        world.locate_answer.take_if(|_| !has_route);
        world.add_player(TCP_PORT);
        let player = &mut world.players[1];
        player.connection.enable_relay_mode();
        player.send_input(Some(b"upload".to_vec())).unwrap();
        if is_finished {
            player.send_input(None).unwrap();
        }
        world.run_for(Duration::from_secs(10 * 60));
        let expected = (!has_route && !is_finished).then_some(DisconnectReason::JoinTimeout);
        assert_eq!(world.players[1].disconnect_reason, expected);
        if expected.is_none() {
            world.take_over();
            world.run_until(Duration::from_secs(60), |it| it.players[1].are_inputs_acknowledged());
        }
    }
}

#[test]
fn a_join_waits_for_the_arbiter_as_long_as_a_session_would() {
    let mut world = World::new(7, Conditions::PERFECT, Behavior::TICKING);
    world.crash_primary();
    world.locate_answer = Some(LocateAnswer::ArbiterUnavailable);
    world.add_player(UDP_PORT);
    world.run_for(Duration::from_secs(14 * 60));
    assert_eq!(world.players[0].disconnect_reason, None);
    world.run_for(Duration::from_secs(2 * 60));
    assert_eq!(world.players[0].disconnect_reason, Some(DisconnectReason::JoinTimeout));
}

#[test]
fn a_leave_during_a_freeze_reaches_the_successor() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.play_for(Duration::from_secs(1));
    world.wait_for_delivery();
    world.crash_primary();
    world.players[0].close(world.now);
    world.run_for(Duration::from_secs(3));
    world.take_over();
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.backup.sessions.get_player_count(), 0);
}

#[test]
fn a_join_with_a_stale_route_needs_no_arbiter() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.locate_answer = Some(LocateAnswer::ArbiterUnavailable);
    world.add_player(UDP_PORT);
    let [primary, backup] = [4, 5].map(super::world::get_host_address);
    let route = crate::session::Route { epoch: world.epoch, primary, backup, spare: None };
    world.players[0].offer_route(world.now, route);
    world.run_until(Duration::from_secs(3), |world| world.players[0].connection.is_connected());
}

#[test]
fn a_join_cookie_outlasts_the_reasons_of_ended_sessions() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 1100);
    let ended_identity = world.get_primary().sessions.links.get_values()[0].identity;
    let identities = [ended_identity, SessionIdentity { salt: [0xab; 16], ..ended_identity }];
    let check_cookie = |world: &mut World, identity: &SessionIdentity, cookie| {
        let (epoch, sessions) = (world.epoch, &world.get_primary().sessions);
        let (id, ip) = (sessions.admission.derive_key(identity).get_session_id(), [192, 0, 2, 1]);
        let ended_sessions = sessions.replicated.get_ended_sessions();
        sessions
            .admission
            .check_join_cookie(id, ip.into(), epoch, cookie, identity, ended_sessions)?
            .join_cookie
    };
    let cookies = identities.map(|it| check_cookie(&mut world, &it, JoinCookie([0; 2])).unwrap());
    for range in [0..1, 1..1100] {
        let now = world.now;
        world.players[range].iter_mut().for_each(|player| player.close(now));
        world.run_for(Duration::from_millis(100));
    }
    let are_valid =
        [0, 1].map(|it| check_cookie(&mut world, &identities[it], cookies[it]).is_none());
    assert_eq!(are_valid, [false, true]);
}
