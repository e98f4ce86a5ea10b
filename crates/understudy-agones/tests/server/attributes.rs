//! Labels, annotations, counters and lists.

use serde_json::json;
use understudy_protocol::agones::{MAX_ATTRIBUTE_BYTES, SdkUpdate};
use understudy_protocol::time::WallTime;

use crate::harness::TestServer;

#[test]
fn a_counter_stays_in_its_range() {
    let (mut test, line) = (TestServer::new(), "PATCH /v1beta1/counters/rooms");
    for (body, count, capacity) in [
        (r#"{"countDiff": -5}"#, "0", "10"),
        (r#"{"count": "11", "capacity": 12.0, "countDiff": 1}"#, "12", "12"),
        (r#"{"capacity": 3, "count": null, "unknown": 1}"#, "3", "3"),
    ] {
        let expected = json!({"name": "rooms", "count": count, "capacity": capacity});
        assert_eq!(test.call_method(line, body), expected);
        assert_eq!(test.call_method("GET /v1beta1/counters/rooms", "{}"), expected);
    }
    let overflow = json!({"capacity": i64::MAX, "countDiff": i64::MAX}).to_string();
    for body in [r#"{"countDiff": 1}"#, r#"{"count": -1}"#, r#"{"capacity": -1}"#, &overflow] {
        test.expect_error(line, body, 500, "out of range");
    }
    test.expect_error(line, "{}", 500, "invalid argument");
    test.expect_error(line, r#"{"count": 1.5}"#, 400, "64-bit integer");
    test.expect_error("GET /v1beta1/counters/absent", "", 500, "--agones-counter");
}

#[test]
fn a_list_has_distinct_values_within_its_capacity() {
    let mut test = TestServer::new();
    let (add, remove) =
        ("POST /v1beta1/lists/a%20b:addValue", "POST /v1beta1/lists/a%20b:removeValue");
    let update = "PATCH /v1beta1/lists/a%20b";
    test.expect_error(add, r#"{"value": "ann"}"#, 500, "already exists");
    test.expect_error(remove, r#"{"value": "bob"}"#, 500, "not found");
    test.expect_error(update, r#"{"capacity": 1001}"#, 500, "out of range");
    for (line, body, expected_values) in [
        (add, r#"{"value": "bob"}"#, json!(["ann", "bob"])),
        (
            update,
            r#"{"capacity": 4, "values": ["cy", "bob", "cy", "di"]}"#,
            json!(["bob", "cy", "di"]),
        ),
        (remove, r#"{"value": "cy"}"#, json!(["bob", "di"])),
        (update, r#"{"capacity": "1"}"#, json!(["bob"])),
    ] {
        assert_eq!(test.call_method(line, body)["values"], expected_values, "{body}");
    }
    test.expect_error(add, r#"{"value": "eve"}"#, 500, "is full");
}

#[test]
fn keys_and_label_values_follow_the_rules_of_kubernetes() {
    let mut test = TestServer::new();
    let (longest_name, long_name) = ("a".repeat(63), "a".repeat(64));
    for (key, value) in [("A-b_c.9", ""), (&longest_name, &longest_name)] {
        test.call_method("PUT /metadata/label", &json!({"key": key, "value": value}).to_string());
        let labels = test.server.take_report().unwrap().attributes.labels;
        assert_eq!(labels[&format!("agones.dev/sdk-{key}")], value);
    }
    for text in ["-a", "a.", "a b", "a/b", "é", &long_name] {
        let body = json!({"key": "a", "value": text}).to_string();
        test.expect_error("PUT /metadata/label", &body, 400, "invalid label value");
        let body = json!({"key": text}).to_string();
        test.expect_error("PUT /metadata/annotation", &body, 400, "invalid annotation key");
    }
}

#[test]
fn a_match_beyond_the_size_limit_can_change_but_not_grow() {
    let mut test = TestServer::new();
    let update = SdkUpdate::Allocated {
        allocation_count: 1,
        allocated_at: WallTime(0),
        stored_version: 0,
        labels: [].into(),
        annotations: [("long".into(), "x".repeat(MAX_ATTRIBUTE_BYTES))].into(),
    };
    test.server.apply_update(test.now, &update);
    test.expect_error("PUT /metadata/label", r#"{"key": "a"}"#, 429, "the limit is 65536");
    test.call_method("PATCH /v1beta1/counters/rooms", r#"{"count": 7}"#);
}
