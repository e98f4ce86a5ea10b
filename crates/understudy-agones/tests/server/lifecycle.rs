//! States, allocations, reservations and the health check.

use serde_json::json;
use understudy_agones::Termination;
use understudy_protocol::agones::{AgonesSpec, GameServerState, HealthSpec, SdkUpdate};
use understudy_protocol::time::WallTime;

use crate::harness::TestServer;

fn create_unchecked_server() -> TestServer {
    let health = HealthSpec { period_seconds: 0, ..HealthSpec::default() };
    TestServer::from_spec(AgonesSpec { health, ..AgonesSpec::default() })
}

fn allocate_match(test: &mut TestServer, allocation_count: u64) {
    let update = SdkUpdate::Allocated {
        allocation_count,
        allocated_at: WallTime(86_400_000_000_001),
        stored_version: 0,
        labels: [("round".into(), allocation_count.to_string())].into(),
        annotations: [].into(),
    };
    test.server.apply_update(test.now, &update);
}

#[test]
fn a_reservation_of_a_ready_match_begins_once_it_is_stored() {
    let mut test = create_unchecked_server();
    test.call_method("POST /ready", "{}");
    let ready_version = test.server.take_report().unwrap().version;
    test.call_method("POST /reserve", r#"{"seconds": "5"}"#);
    let report = test.server.take_report().unwrap();
    assert_eq!(report.state, GameServerState::Reserved);
    test.server.apply_update(test.now, &SdkUpdate::Stored(ready_version));
    test.advance_time(100);
    assert_eq!(test.get_state(), "Ready");

    test.server.apply_update(test.now, &SdkUpdate::Stored(report.version));
    test.advance_time(4);
    assert_eq!(test.get_state(), "Reserved");
    test.advance_time(1);
    assert_eq!(test.get_state(), "Ready");
}

#[test]
fn an_allocation_overrides_an_unstored_reservation_and_applies_once() {
    let mut test = create_unchecked_server();
    test.call_method("POST /ready", "");
    test.call_method("POST /reserve", r#"{"seconds": 5}"#);
    allocate_match(&mut test, 1);
    test.server.apply_update(test.now, &SdkUpdate::Stored(u64::MAX));
    test.advance_time(100);
    let state = test.call_method("GET /gameserver", "");
    assert_eq!(state["status"]["state"], "Allocated");
    let expected = json!({"agones.dev/last-allocated": "1970-01-02T00:00:00.000000001Z"});
    assert_eq!(state["object_meta"]["annotations"], expected);

    test.call_method("POST /ready", "");
    allocate_match(&mut test, 1);
    assert_eq!(test.get_state(), "Ready");
    allocate_match(&mut test, 2);
    let report = test.server.take_report().unwrap();
    assert_eq!((report.state, report.allocation_count), (GameServerState::Allocated, 2));
    assert_eq!(report.attributes.labels["round"], "2");
    assert_eq!(test.server.take_report(), None);
}

#[test]
fn an_allocation_replaces_a_stored_label_but_not_a_later_one() {
    let mut test = create_unchecked_server();
    for key in ["stored", "later"] {
        test.call_method("PUT /metadata/label", &json!({"key": key, "value": "1"}).to_string());
    }
    let report = test.server.take_report().unwrap();
    test.call_method("PUT /metadata/label", r#"{"key": "later", "value": "2"}"#);
    let mut labels = report.attributes.labels;
    labels.insert("agones.dev/sdk-stored".into(), "3".into());
    let update = SdkUpdate::Allocated {
        allocation_count: 1,
        allocated_at: WallTime(0),
        stored_version: report.version,
        labels,
        annotations: [].into(),
    };
    test.server.apply_update(test.now, &update);
    let expected = json!({"agones.dev/sdk-later": "2", "agones.dev/sdk-stored": "3"});
    assert_eq!(test.call_method("GET /gameserver", "")["object_meta"]["labels"], expected);
}

#[test]
fn a_reservation_without_a_positive_duration_has_no_end() {
    for seconds in [0, -1, i64::MAX] {
        let mut test = create_unchecked_server();
        test.call_method("POST /reserve", &json!({"seconds": seconds}).to_string());
        assert!(test.server.take_report().unwrap().has_been_ready);
        test.advance_time(1 << 30);
        assert_eq!(test.get_state(), "Reserved");
    }
}

#[test]
fn a_shutdown_is_final_and_sends_two_signals() {
    let mut test = TestServer::new();
    test.call_method("POST /allocate", "");
    test.advance_time(10);
    for line in ["POST /shutdown", "POST /ready", "POST /shutdown"] {
        test.call_method(line, "");
    }
    allocate_match(&mut test, 1);
    let report = test.server.take_report().unwrap();
    assert_eq!((report.state, report.allocation_count), (GameServerState::Shutdown, 1));
    assert_eq!(test.advance_time(100), Some((11, Termination::Signal(15))));
    assert_eq!(test.advance_time(100), Some((41, Termination::Signal(9))));
}

#[test]
fn a_stop_shows_as_a_deletion_and_ends_the_health_check() {
    let mut test = TestServer::new();
    test.call_method("POST /reserve", r#"{"seconds": 5}"#);
    test.now.wall = WallTime(7_000_000_000);
    test.server.record_stop(test.now);
    test.call_method("POST /ready", "");
    assert_eq!(test.advance_time(1_000), None);
    let state = test.call_method("GET /gameserver", "");
    assert_eq!(
        [&state["status"]["state"], &state["object_meta"]["deletion_timestamp"]],
        ["Reserved", "7"]
    );
    assert_eq!(test.server.take_report().unwrap().state, GameServerState::Shutdown);
    test.call_method("POST /shutdown", "");
    assert_eq!((test.get_state(), test.advance_time(1_000)), (json!("Shutdown"), None));
}

#[test]
fn health_counts_from_the_latest_of_readiness_a_ping_and_the_initial_delay() {
    for (ready_seconds, ping_seconds, expected_seconds) in [(0, 0, 25), (90, 0, 110), (0, 24, 44)] {
        let mut test = TestServer::new();
        test.call_method("POST /health", "{}");
        assert_eq!(test.advance_time(ready_seconds), None);
        test.call_method("POST /ready", "");
        assert_eq!(test.advance_time(ping_seconds), None);
        test.call_method("POST /health", "{}");
        test.advance_time(1);
        // No other call counts as a ping.
        test.call_method("POST /allocate", "");
        test.expect_error("POST /health", "", 400, "needs the body");
        let (seconds, termination) = test.advance_time(1_000).unwrap();
        assert!(matches!(termination, Termination::Abort(it) if it.contains("health ping")));
        assert_eq!(seconds, expected_seconds);
    }
}

#[test]
fn each_port_number_has_a_name() {
    for (port_names, first_name, second_name) in
        [([].into(), "default", "udp-7001"), ([("query".into(), 7001)].into(), "udp-7000", "query")]
    {
        let mut test = TestServer::from_spec(AgonesSpec { port_names, ..AgonesSpec::default() });
        let expected =
            json!([{"name": first_name, "port": 7000}, {"name": second_name, "port": 7001}]);
        assert_eq!(test.call_method("GET /gameserver", "")["status"]["ports"], expected);
    }
}
