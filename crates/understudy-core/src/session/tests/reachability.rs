//! Players that cannot use a live primary make the backup replace it.

use std::time::Duration;

use understudy_protocol::player::{CloseReason, LocateAnswer, MAX_SESSION_COUNT};
use understudy_protocol::time::WallTime;
use understudy_protocol::token::TokenClaims;

use super::failover::watch_reachability;
use super::game::Behavior;
use super::lifecycle::expect_close;
use super::network::Conditions;
use super::world::{UDP_PORT, World};

/// It leaves 200 ms of P5 for the takeover.
const DETECTION_TIMEOUT: Duration = Duration::from_millis(2_800);

pub(super) fn block_primary(world: &mut World, player_indexes: std::ops::Range<usize>) {
    let host = world.primary.as_ref().map(|primary| primary.host);
    world.players[player_indexes].iter_mut().for_each(|player| player.unreachable_host = host);
}

#[test]
fn reports_a_primary_that_most_players_cannot_reach() {
    for behavior in [Behavior::TICKING, Behavior::ECHOING] {
        for (player_count, blocked_count, expected) in [(1, 1, true), (4, 3, true), (4, 2, false)] {
            let mut world = World::new(1, Conditions::PERFECT, behavior);
            world.connect_players(UDP_PORT, player_count);
            world.play_for(Duration::from_secs(1));
            block_primary(&mut world, 0..blocked_count);
            let input_duration = Duration::from_millis(200);
            world.play_for(input_duration);
            let is_reported = watch_reachability(&mut world, DETECTION_TIMEOUT - input_duration);
            assert_eq!(is_reported, expected, "{blocked_count} of {player_count}");
        }
    }
}

#[test]
fn reports_a_primary_that_the_only_player_cannot_hear() {
    let mut world = World::new(2, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.play_for(Duration::from_secs(1));
    world.players[0].is_deaf = true;
    assert!(watch_reachability(&mut world, DETECTION_TIMEOUT));
}

/// A client of release 0.2.0 that hears the primary may probe the backup only every 2 s.
#[test]
fn reports_a_primary_that_counts_players_as_idle_whose_probes_arrive() {
    for is_blocked in [true, false] {
        let mut world = World::new(3, Conditions::PERFECT, Behavior::TICKING);
        world.connect_players(UDP_PORT, 2);
        world.play_for(Duration::from_secs(1));
        block_primary(&mut world, 0..if is_blocked { 2 } else { 0 });
        let is_reported = [(true, 100), (false, 1_900)].repeat(5).into_iter().any(
            |(is_running, milliseconds)| {
                world.players.iter_mut().for_each(|player| player.is_running = is_running);
                watch_reachability(&mut world, Duration::from_millis(milliseconds))
            },
        );
        assert_eq!(is_reported, is_blocked);
    }
}

#[test]
fn unanswered_joins_count_only_in_an_empty_match_and_with_a_valid_token() {
    for (player_count, expiry, expected) in
        [(0, u64::MAX, true), (1, u64::MAX, false), (0, 1, false)]
    {
        let mut world = World::new(4, Conditions::PERFECT, Behavior::TICKING);
        world.connect_players(UDP_PORT, player_count);
        world.run_for(Duration::from_secs(1));
        let claims = TokenClaims { player_id: 9, expires_at: WallTime(expiry), session_limit: 1 };
        let index = world.add_player_with_token(UDP_PORT, world.issue_token(claims));
        block_primary(&mut world, index..index + 1);
        assert_eq!(watch_reachability(&mut world, DETECTION_TIMEOUT), expected);
        // A player that never gets an answer stops counting.
        world.run_for(Duration::from_secs(16));
        assert!(!watch_reachability(&mut world, Duration::from_secs(5)));
    }
}

#[test]
fn players_that_hear_only_the_backup_report_a_primary_that_has_ended_their_sessions() {
    for is_deaf in [true, false] {
        let mut world = World::new(5, Conditions::PERFECT, Behavior::TICKING);
        world.connect_players(UDP_PORT, 3);
        let route = world.primary.as_ref().unwrap().sessions.get_route().unwrap();
        block_primary(&mut world, 0..3);
        world.players.iter_mut().for_each(|player| player.is_deaf = true);
        world.run_for(Duration::from_secs(40));
        assert_eq!(world.backup.sessions.get_player_count(), 0);
        world.locate_answer = Some(LocateAnswer::Route(route));
        world.players.iter_mut().for_each(|player| player.is_deaf = is_deaf);
        assert_eq!(watch_reachability(&mut world, Duration::from_secs(10)), !is_deaf);
        if !is_deaf {
            world.crash_primary();
            world.take_over();
            expect_close(&mut world, 0, CloseReason::IdleTimeout);
            assert!(!watch_reachability(&mut world, Duration::from_secs(30)));
        }
    }
}

#[test]
fn players_that_hear_only_the_backup_report_the_primary_after_a_silence_of_over_15_s() {
    for player_count in [1, 3] {
        let mut world = World::new(6, Conditions::PERFECT, Behavior::ECHOING);
        world.connect_players(UDP_PORT, player_count);
        world.run_for(Duration::from_secs(1));
        let route = world.primary.as_ref().unwrap().sessions.get_route().unwrap();
        block_primary(&mut world, 0..player_count);
        world.players.iter_mut().for_each(|player| player.is_deaf = true);
        world.locate_answer = Some(LocateAnswer::Route(route));
        world.run_for(Duration::from_secs(18));
        assert!(!watch_reachability(&mut world, Duration::from_secs(2)));
        world.players.iter_mut().for_each(|player| player.is_deaf = false);
        assert!(watch_reachability(&mut world, Duration::from_secs(8)));
        assert_eq!(world.backup.sessions.get_player_count(), player_count);
    }
}

/// A client of release 0.2.0 reports the same silences if it could hear the backup.
#[test]
fn players_that_hear_neither_member_report_the_primary_at_doubling_intervals() {
    for (behavior, player_count) in
        [(Behavior::TICKING, 3), (Behavior::ECHOING, 3), (Behavior::ECHOING, 1)]
    {
        let mut world = World::new(7, Conditions::PERFECT, behavior);
        world.connect_players(UDP_PORT, player_count);
        world.run_for(Duration::from_secs(1));
        world.players.iter_mut().for_each(|player| player.is_deaf = true);
        world.run_for(Duration::from_secs(20));
        let reported_seconds = (20..300).step_by(20).filter(|_| {
            let end = world.now + Duration::from_secs(20);
            let is_reported = watch_reachability(&mut world, Duration::from_secs(20));
            world.run_for(end - world.now);
            is_reported
        });
        assert_eq!(Vec::from_iter(reported_seconds), [60, 120, 240]);
    }
}

#[test]
fn the_sessions_of_a_player_have_one_vote_and_those_of_a_relay_one_each() {
    for (session_limit, expected) in [(3, false), (MAX_SESSION_COUNT as u32, true)] {
        let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
        let claims = TokenClaims { player_id: 99, expires_at: WallTime(u64::MAX), session_limit };
        (0..3).for_each(|_| _ = world.add_player_with_token(UDP_PORT, world.issue_token(claims)));
        world.connect_players(UDP_PORT, 2);
        world.play_for(Duration::from_secs(1));
        world.players[..3].iter_mut().for_each(|player| player.is_deaf = true);
        assert_eq!(watch_reachability(&mut world, Duration::from_secs(5)), expected);
        world.players[3].is_deaf = true;
        assert!(watch_reachability(&mut world, DETECTION_TIMEOUT), "limit {session_limit}");
    }
}
