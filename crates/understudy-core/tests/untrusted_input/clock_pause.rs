//! A primary does not trust a lease that it has timed with a clock that stood still.

use std::time::Duration;

use understudy_client::{ConnectOptions, Connection};
use understudy_protocol::spare::SpareMode;

use crate::cluster::Cluster;
use crate::mutator::{Mutator, Target};
use crate::{SPARE_MODES, run_echo_step};

/// Returns the number of message rounds until the primary answers a new player.
fn count_rounds_until_answer(spare_mode: SpareMode, has_clock_pause: bool) -> usize {
    let mut cluster =
        Cluster::start_match(run_echo_step, spare_mode, Mutator::new(Target::Nothing, 0));
    cluster.run_for(Duration::from_millis(300));
    let options = ConnectOptions { route: cluster.player.get_route(), ..Default::default() };
    let token = cluster.player.get_token().clone();
    cluster.player = Connection::new(cluster.get_time(), token, &options, [1; 16]).unwrap();
    if has_clock_pause {
        cluster.record_clock_pause();
    }
    let has_answer = |_: &usize| {
        cluster.run_for(Duration::from_millis(2));
        cluster.player.get_statistics().received_packet_count > 0
    };
    (1..100).find(has_answer).unwrap()
}

#[test]
fn primary_sends_nothing_after_a_clock_pause_until_its_followers_grant_a_new_lease() {
    for spare_mode in SPARE_MODES {
        assert_eq!(count_rounds_until_answer(spare_mode, false), 1);
        let round_count = count_rounds_until_answer(spare_mode, true);
        assert!((2..=4).contains(&round_count), "{spare_mode:?}: round_count={round_count}");
    }
}

#[test]
fn a_relay_learns_of_a_freeze_in_which_the_primary_keeps_its_lease() {
    let mut cluster =
        Cluster::start_match(run_echo_step, SpareMode::Replay, Mutator::new(Target::Nothing, 0));
    cluster.player.enable_relay_mode();
    for is_frozen in [false, true] {
        cluster.is_frozen = is_frozen;
        cluster.run_for(Duration::from_millis(1_500));
        assert!(cluster.player.is_connected());
        assert_eq!(cluster.player.is_primary_silent(cluster.get_time()), is_frozen);
    }
}
