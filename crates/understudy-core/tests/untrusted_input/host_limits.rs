//! What the replicas of a match tell each other, and players, about their hosts.

use std::collections::BTreeSet;
use std::time::Duration;

use understudy_client::{CloseReason, DisconnectReason};
use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::player::{LocateAnswer, Route};
use understudy_protocol::spare::SpareMode;

use crate::cluster::Cluster;
use crate::mutator::{Mutator, Target};
use crate::run_echo_step;

fn start_match() -> Cluster {
    let mutator = Mutator::new(Target::Nothing, 0);
    let mut cluster = Cluster::start_match(run_echo_step, SpareMode::Replay, mutator);
    cluster.run_for(Duration::from_secs(1));
    cluster
}

#[test]
fn the_primary_enforces_the_backlog_limit_of_every_host() {
    for index in 0..3 {
        let mut cluster = start_match();
        let limits = BacklogLimits { soft_bytes: 1_000, hard_bytes: 1_000 };
        cluster.find_member(index).unwrap().set_backlog_limits(Some(limits));
        let too_slow = DisconnectReason::Closed(CloseReason::TooSlow);
        for (input, expected_reason) in [(&[1; 100][..], None), (&[2; 2_000], Some(&too_slow))] {
            cluster.player.send_input(input).unwrap();
            cluster.run_for(Duration::from_secs(1));
            assert_eq!(cluster.player.get_disconnect_reason(), expected_reason, "member {index}");
        }
    }
}

#[test]
fn every_replica_knows_a_route_that_leads_to_the_members() {
    let mut cluster = start_match();
    for _ in 0..3 {
        let LocateAnswer::Route(route) = cluster.record.as_deref().unwrap().into() else {
            panic!("the match has ended")
        };
        let list_followers = |route: Route| BTreeSet::from([Some(route.backup), route.spare]);
        let followers = cluster.record.as_ref().unwrap().list_followers();
        let expected_followers: BTreeSet<_> =
            followers.map(|it| Some(it.host.player_address)).collect();
        for index in 0..3 {
            let known_route = cluster.find_member(index).unwrap().find_known_route().unwrap();
            assert_eq!((known_route.epoch, known_route.primary), (route.epoch, route.primary));
            assert_eq!(list_followers(known_route), expected_followers, "member {index}");
        }
        cluster.request_migration(0);
        cluster.run_for(Duration::from_secs(2));
    }
}
