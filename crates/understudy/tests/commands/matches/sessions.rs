//! What agents do for the sessions of several matches, and of a match that has moved.

use rustix::process::{Signal, kill_process_group};
use understudy_client::{Client, CloseReason, ConnectOptions, DisconnectReason};
use understudy_guests::build::build_program;
use understudy_protocol::token::ConnectToken;
use understudy_testing::wait_until;

use crate::support::{TIMEOUT, TestCluster, get_text};

fn issue_token(cluster: &TestCluster, arguments: &str) -> ConnectToken {
    cluster.run_command(&format!("match token {arguments}")).trim().parse().unwrap()
}

/// Each match holds about 80 MiB, below its own bound. The soft budget of the hosts is 128 MiB.
#[test]
fn stalled_players_of_several_matches_are_disconnected_beyond_the_budget_of_a_host() {
    const CLIENT_COUNT: usize = 120;
    let cluster =
        TestCluster::start_cluster("--hosts 2 --failure-timeout 2s --memory-capacity 1GiB");
    let program = build_program("command_server.c", &[], &cluster.get_path("")).unwrap().program;
    let mut clients = Vec::new();
    for name in ["one", "two"] {
        cluster.run_command(&format!("match start --name {name} --tcp 4000 -- {program} 4000"));
        let token = issue_token(&cluster, &format!("{name} --session-limit {CLIENT_COUNT}"));
        for _ in 0..CLIENT_COUNT {
            let client = Client::connect(token.clone(), &ConnectOptions::default()).unwrap();
            clients.push_mut(client).send_input(b"backlog\n").unwrap();
        }
    }
    let mut wait_for_clients = |condition: &dyn Fn(&[Client]) -> bool| {
        let poll_clients = || {
            clients.iter_mut().for_each(|client| client.poll_socket().unwrap());
            condition(&clients)
        };
        wait_until(poll_clients, TIMEOUT);
    };
    let is_served = |client: &Client| client.get_connection().get_acknowledged_input_count() == 1;
    wait_for_clients(&|clients| clients.iter().all(is_served));
    for name in ["one", "two"] {
        cluster.run_command(&format!("match signal {name} {}", Signal::USR1.as_raw()));
    }
    let too_slow = DisconnectReason::Closed(CloseReason::TooSlow);
    let is_dropped =
        |client: &Client| client.get_connection().get_disconnect_reason() == Some(&too_slow);
    wait_for_clients(&|clients| clients.iter().any(is_dropped));
}

#[test]
fn without_the_arbiter_a_token_joins_through_a_present_or_a_former_replica() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    let token = issue_token(&cluster, "one --session-limit 4");
    cluster.run_command("host drain host-1");
    cluster.wait_until_moved("one", "host-1");
    let (details, hosts) = (cluster.get_match("one"), cluster.list_items("host list"));
    kill_process_group(cluster.read_pid("arbiter"), Signal::KILL).unwrap();
    for name in ["host-1", get_text(&details["backup"])] {
        let host = hosts.iter().find(|host| host["name"] == name).unwrap();
        let agents = vec![get_text(&host["player_address"]).parse().unwrap()];
        let token = ConnectToken { agents, ..token.clone() };
        let mut client = Client::connect(token, &ConnectOptions::default()).unwrap();
        wait_until(
            || client.poll_socket().is_ok() && client.get_connection().is_connected(),
            TIMEOUT,
        );
    }
}
