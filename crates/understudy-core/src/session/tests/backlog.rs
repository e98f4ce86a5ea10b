//! The limits of a host on the unacknowledged updates of its matches.

use std::time::Duration;

use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::RecordWriter;
use understudy_protocol::player::CloseReason;
use understudy_protocol::player::message::StreamData;
use understudy_protocol::player::stream::{Frame, StreamBuffer};

use super::game::Behavior;
use super::network::Conditions;
use super::world::{TCP_PORT, UDP_PORT, World};
use crate::session::BacklogBudget;

const PLAYER_COUNT: usize = 8;

fn create_world(one_way_delay: Duration) -> World {
    let behavior = Behavior { tick_update_bytes: Some(4_000), ..Behavior::TICKING };
    let mut world = World::new(1, Conditions { one_way_delay, ..Conditions::PERFECT }, behavior);
    world.connect_players(UDP_PORT, PLAYER_COUNT);
    world
}

fn set_limits(world: &mut World, limits: Option<BacklogLimits>) {
    let now = world.now;
    world.get_primary().sessions.set_backlog_limits(now, limits);
}

#[test]
fn the_limits_of_a_host_reduce_only_its_largest_backlogs() {
    let compute_limits_mib = |backlogs_mib: &[u64]| {
        let limits = BacklogBudget::new(0).compute_limits(backlogs_mib.iter().map(|it| it << 20));
        limits.map(|limits| (limits.soft_bytes >> 20, limits.hard_bytes >> 20))
    };
    assert_eq!(compute_limits_mib(&[]), None);
    assert_eq!(compute_limits_mib(&[100, 28, 0]), None);
    assert_eq!(compute_limits_mib(&[100, 8, 0, 70]), Some((60, 128)));
    assert_eq!(compute_limits_mib(&[100, 8, 100, 100, 100]), Some((30, 62)));
}

#[test]
fn a_soft_limit_disconnects_only_stalled_players() {
    let mut world = create_world(Duration::from_millis(150));
    set_limits(&mut world, Some(BacklogLimits { soft_bytes: 1, ..BacklogLimits::UNLIMITED }));
    world.play_for(Duration::from_secs(5));
    world.players[0].is_deaf = true;
    world.play_for(Duration::from_millis(1_200));
    world.players[0].is_deaf = false;
    world.is_backup_responsive = false;
    world.play_for(Duration::from_secs(5));
    world.replace_backup();
    world.play_for(Duration::from_secs(5));
    assert_eq!(world.backup.sessions.get_player_count(), PLAYER_COUNT);

    world.players[1..3].iter_mut().for_each(|player| player.is_running = false);
    world.play_for(Duration::from_secs(4));
    assert_eq!(world.backup.sessions.get_player_count(), PLAYER_COUNT - 2);
}

#[test]
fn a_hard_limit_disconnects_the_players_that_are_furthest_behind_at_once() {
    let mut world = create_world(Duration::from_millis(5));
    let limit_bytes = 400_000;
    set_limits(
        &mut world,
        Some(BacklogLimits { soft_bytes: limit_bytes, hard_bytes: limit_bytes }),
    );
    world.players[1..].iter_mut().for_each(|player| player.is_running = false);
    for _ in 0..150 {
        world.play_for(Duration::from_millis(10));
        let tick_bytes = 4_002 * PLAYER_COUNT as u64;
        assert!(world.backup.sessions.get_backlog_bytes() <= limit_bytes + 2 * tick_bytes);
    }
    assert!(world.backup.sessions.get_player_count() > 1);
    world.players.truncate(1);
    world.wait_for_delivery();
}

#[test]
fn a_successor_ends_the_memory_pressure_that_its_predecessor_has_logged() {
    let mut world = create_world(Duration::from_millis(50));
    set_limits(&mut world, Some(BacklogLimits { soft_bytes: 1, ..BacklogLimits::UNLIMITED }));
    world.run_until(Duration::from_secs(1), |it| it.backup.sessions.replicated.has_memory_pressure);
    world.crash_primary();
    world.take_over();
    assert!(world.backup.sessions.replicated.has_memory_pressure);
    world
        .run_until(Duration::from_secs(1), |it| !it.backup.sessions.replicated.has_memory_pressure);
}

#[test]
fn the_unconsumed_inputs_of_a_match_are_bounded_and_all_arrive_later() {
    for (port, player_count, max_mebibytes) in [(TCP_PORT, 128, 20), (UDP_PORT, 384, 72)] {
        let behavior =
            Behavior { tick_update_bytes: Some(1), reads_inputs: false, ..Behavior::TICKING };
        let mut world = World::new(1, Conditions::PERFECT, behavior);
        world.connect_players(port, player_count);
        for player in &mut world.players {
            (0..15).for_each(|_| player.send_input(Some(vec![1; 16_000])).unwrap());
        }
        world.run_for(Duration::from_secs(2));
        let unconsumed_bytes = world.backup.sessions.replicated.get_unconsumed_bytes();
        assert!(unconsumed_bytes <= max_mebibytes << 20, "{port:?}: {unconsumed_bytes}");

        world.replace_backup();
        assert_eq!(world.backup.sessions.replicated.get_unconsumed_bytes(), unconsumed_bytes);
        world.get_primary().game.behavior.reads_inputs = true;
        world.backup.game.behavior.reads_inputs = true;
        world.run_until(Duration::from_secs(5), |world| {
            world.players.iter().all(|player| player.are_inputs_acknowledged())
        });
        assert_eq!(world.backup.sessions.replicated.get_unconsumed_bytes(), 0);
    }
}

#[test]
fn accepted_connections_get_the_full_window_although_the_program_reads_nothing() {
    // The inputs exceed both totals at which a window is reduced.
    const CONNECTION_COUNT: usize = 300;
    const INPUT_COUNT: usize = 15;
    let behavior = Behavior { reads_inputs: false, ..Behavior::TICKING };
    let mut world = World::new(1, Conditions::PERFECT, behavior);
    world.connect_players(TCP_PORT, CONNECTION_COUNT);
    for player in &mut world.players {
        (0..INPUT_COUNT).for_each(|_| player.send_input(Some(vec![1; 16_000])).unwrap());
    }
    world.run_for(Duration::from_secs(2));
    assert!(world.backup.game.count_unread_inputs() < CONNECTION_COUNT * INPUT_COUNT / 2);

    let players = Vec::from_iter((0..CONNECTION_COUNT as u32).map(PlayerIndex));
    world.get_primary().game.players_to_accept = players.clone();
    world.backup.game.players_to_accept = players;
    world.run_for(Duration::from_millis(300));
    assert_eq!(world.backup.game.count_unread_inputs(), CONNECTION_COUNT * INPUT_COUNT);

    world.replace_backup();
    let mut states = world.backup.sessions.replicated.iterate_players(PlayerIndex(0));
    assert!(states.all(|(_, state)| state.get_progress().has_program_accepted));
}

pub(super) const UPLOAD_COUNT: usize = 700;
const UPLOAD_INPUT_COUNT: usize = 15;

/// Returns a world whose game has accepted, and not read, uploads that exceed the total for accepted connections.
pub(super) fn create_world_with_unread_uploads() -> World {
    let behavior = Behavior { reads_inputs: false, ..Behavior::TICKING };
    let mut world = World::new(1, Conditions::PERFECT, behavior);
    world.get_primary().sessions.set_memory_limit(32 << 20);
    world.backup.sessions.set_memory_limit(32 << 20);
    world.connect_players(TCP_PORT, UPLOAD_COUNT);
    let players = Vec::from_iter((0..UPLOAD_COUNT as u32).map(PlayerIndex));
    world.get_primary().game.players_to_accept = players.clone();
    world.backup.game.players_to_accept = players;
    for _ in 0..UPLOAD_INPUT_COUNT {
        world.players.iter_mut().for_each(|it| it.send_input(Some(vec![1; 16_000])).unwrap());
        world.run_for(Duration::from_millis(200));
    }
    let unconsumed_bytes = world.backup.sessions.replicated.get_unconsumed_bytes();
    assert!((100 << 20..117 << 20).contains(&unconsumed_bytes), "{unconsumed_bytes}");
    world
}

#[test]
fn inputs_that_wait_in_the_primary_are_logged_before_the_leave() {
    let mut world = create_world_with_unread_uploads();
    let now = world.now;
    world.players.iter_mut().for_each(|player| player.close(now));
    world.run_until(Duration::from_secs(20), |world| {
        let links = world.primary.as_ref().unwrap().sessions.links.get_values();
        assert!(links.iter().all(|link| !link.is_silent() || link.queues.has_leave));
        world.backup.sessions.get_player_count() == 0
    });
    assert_eq!(world.backup.game.departed_input_count, UPLOAD_COUNT * UPLOAD_INPUT_COUNT);
    assert_eq!(world.get_primary().sessions.input_windows.reserved_count, 0);
}

#[test]
fn a_successor_gets_the_inputs_that_waited_in_the_primary_before_the_leave() {
    // The leaves start after 5 s.
    for (is_relayed, crash_delay_ms, freeze_ms) in
        [(false, 5_050, 300), (false, 4_000, 2_000), (true, 5_050, 20_000)]
    {
        let mut world = create_world_with_unread_uploads();
        for (index, player) in (0..).zip(&mut world.players) {
            if is_relayed {
                player.connection.enable_relay_mode();
            }
            player.close(world.now + Duration::from_millis(index % 200));
        }
        world.run_for(Duration::from_millis(crash_delay_ms));
        world.crash_primary();
        world.run_for(Duration::from_millis(freeze_ms));
        world.take_over();
        world.run_until(Duration::from_secs(3), |it| it.backup.sessions.get_player_count() == 0);
        assert_eq!(
            world.backup.game.departed_input_count,
            UPLOAD_COUNT * UPLOAD_INPUT_COUNT,
            "freeze_ms = {freeze_ms}"
        );
    }
}

#[test]
fn accepted_connections_are_bounded_and_each_gets_its_whole_request_in_turn() {
    let mut world = create_world_with_unread_uploads();
    let behavior = Behavior { min_input_count: UPLOAD_INPUT_COUNT, ..Behavior::TICKING };
    world.get_primary().game.behavior = behavior;
    world.backup.game.behavior = behavior;
    world.run_until(Duration::from_secs(20), |world| {
        world.players.iter().all(|player| player.are_inputs_acknowledged())
    });
    assert_eq!(world.get_primary().sessions.input_windows.reserved_count, 0);
}

#[test]
fn a_request_arrives_whole_beside_connections_that_are_never_read() {
    let mut world = create_world_with_unread_uploads();
    world.connect_players(TCP_PORT, 1);
    let players = vec![PlayerIndex(UPLOAD_COUNT as u32)];
    world.get_primary().game.players_to_accept = players.clone();
    world.backup.game.players_to_accept = players;
    let initial_count = world.backup.game.count_unread_inputs();
    (0..2).for_each(|_| world.players[UPLOAD_COUNT].send_input(Some(vec![1; 16_000])).unwrap());
    // The other players never complete their requests.
    let stalled_inputs = (0..UPLOAD_COUNT as u32).map(|index| (PlayerIndex(index), 240_000));
    for inputs in [Vec::from_iter(stalled_inputs), vec![(PlayerIndex(UPLOAD_COUNT as u32), 16_000)]]
    {
        world.run_for(Duration::from_secs(2));
        world.get_primary().game.awaited_inputs = inputs.clone();
        world.backup.game.awaited_inputs = inputs;
    }
    world.run_for(Duration::from_secs(1));
    assert_eq!(
        world.backup.game.count_unread_inputs(),
        initial_count + 2,
        "the request is incomplete"
    );
}

#[test]
fn the_inputs_of_a_leaving_player_leave_room_in_a_record_for_others() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(TCP_PORT, 2);
    let now = world.now;
    let sessions = &mut world.get_primary().sessions;
    for (player, input_count) in [(PlayerIndex(0), 80_000), (PlayerIndex(1), 1)] {
        let mut inputs = StreamBuffer::new(0);
        (0..input_count).for_each(|_| inputs.push_frame(Frame::Message(&[1])));
        let link = sessions.links.get_mut(player).unwrap();
        link.committed.has_program_accepted = true;
        let (acknowledgement, flags, offset) = Default::default();
        let bytes = inputs.get_bytes(0..inputs.get_end_offset());
        link.inputs.receive_data(now, &StreamData { acknowledgement, flags, offset, bytes });
        link.leave_reason = (input_count > 1).then_some(CloseReason::Left);
        sessions.advance_link(player);
    }
    sessions.write_pending_events(&mut RecordWriter::new(&mut Vec::new(), Default::default()));
    assert_eq!(sessions.links.get(PlayerIndex(1)).unwrap().logged_input_count, 1);
}

#[test]
fn the_end_of_a_stream_completes_an_awaited_request() {
    let mut world = create_world_with_unread_uploads();
    world.connect_players(TCP_PORT, 1);
    let (player, initial_count) =
        (PlayerIndex(UPLOAD_COUNT as u32), world.backup.game.count_unread_inputs());
    for game in [&mut world.primary.as_mut().unwrap().game, &mut world.backup.game] {
        (game.players_to_accept, game.awaited_inputs) = (vec![player], vec![(player, 120_000)]);
    }
    for input in [Some(vec![1; 16_000]), Some(vec![1; 16_000]), None] {
        world.players[UPLOAD_COUNT].send_input(input).unwrap();
    }
    world.run_until(Duration::from_secs(5), |it| {
        it.backup.game.count_unread_inputs() == initial_count + 3
    });
}

#[test]
fn a_closed_upload_frees_its_session_at_the_input_limit_of_the_match() {
    let mut world = create_world_with_unread_uploads();
    world.connect_players(TCP_PORT, 1);
    for game in [&mut world.primary.as_mut().unwrap().game, &mut world.backup.game] {
        game.players_to_accept = vec![PlayerIndex(UPLOAD_COUNT as u32)];
    }
    let player = &mut world.players[UPLOAD_COUNT];
    let token = player.connection.get_token().clone();
    for input in [Some(vec![1; 16_000]), Some(vec![1; 16_000]), None] {
        player.send_input(input).unwrap();
    }
    world.run_until(Duration::from_secs(2), |it| {
        it.players[UPLOAD_COUNT].connection.is_half_closed()
    });
    let index = world.add_player_with_token(TCP_PORT, token);
    world.run_until(Duration::from_secs(2), |it| it.players[index].connection.is_connected());
}

#[test]
fn the_primary_reports_an_extension_as_soon_as_it_has_logged_enough_inputs() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.run_for(Duration::from_secs(1));
    let (now, player, mut inputs) = (world.now, PlayerIndex(0), StreamBuffer::new(0));
    (0..15).for_each(|_| inputs.push_frame(Frame::Message(&[1; 16_000])));
    let sessions = &mut world.get_primary().sessions;
    let link = sessions.links.get_mut(player).unwrap();
    (link.committed.has_program_accepted, link.requests_extension) = (true, true);
    let (acknowledgement, flags, offset) = Default::default();
    let bytes = inputs.get_bytes(0..inputs.get_end_offset());
    link.inputs.receive_data(now, &StreamData { acknowledgement, flags, offset, bytes });
    link.inputs.cancel_acknowledgement();
    assert!(!link.can_extend_window() && !link.has_packet(now));
    sessions.advance_link(player);
    sessions.write_pending_events(&mut RecordWriter::new(&mut Vec::new(), Default::default()));
    assert!(sessions.schedule.ready_players.contains(&player));
}

/// Returns how many of the two inputs of a request are logged, while the program awaits `awaited_bytes` of it.
pub(super) fn send_request_beside_peeked_connections(awaited_bytes: u32) -> usize {
    let mut world = create_world_with_unread_uploads();
    world.connect_players(TCP_PORT, 1);
    let player = PlayerIndex(UPLOAD_COUNT as u32);
    // A peek reports one missing byte.
    let peeked_inputs = Vec::from_iter((0..player.0).map(|index| (PlayerIndex(index), 1)));
    for game in [&mut world.primary.as_mut().unwrap().game, &mut world.backup.game] {
        (game.players_to_accept, game.awaited_inputs) = (vec![player], peeked_inputs.clone());
    }
    world.run_for(Duration::from_secs(2));
    let unconsumed_bytes = world.backup.sessions.replicated.get_unconsumed_bytes();
    assert!(unconsumed_bytes < 133 << 20, "unconsumed_bytes = {unconsumed_bytes}");
    let initial_count = world.backup.game.count_unread_inputs();
    (0..2).for_each(|_| world.players[UPLOAD_COUNT].send_input(Some(vec![1; 16_000])).unwrap());
    world.run_for(Duration::from_secs(1));
    for game in [&mut world.primary.as_mut().unwrap().game, &mut world.backup.game] {
        game.awaited_inputs = vec![(player, awaited_bytes)];
    }
    world.run_for(Duration::from_secs(2));
    world.backup.game.count_unread_inputs() - initial_count
}

#[test]
fn a_request_of_a_known_length_arrives_whole_beside_connections_that_are_only_peeked_at() {
    assert_eq!(send_request_beside_peeked_connections(16_000), 2);
}
