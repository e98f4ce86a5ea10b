//! The messages of the packages `agones.dev.sdk` and `agones.dev.sdk.beta`, in protobuf and in its JSON mapping.

use std::collections::BTreeMap;

use prost::Message;
use serde::de::{Error, Unexpected};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

/// The JSON mapping writes a 64-bit integer as a string.
fn serialize_int64<S: Serializer>(value: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

/// Reads a 64-bit integer from a string or a number. `null` is an absent field.
fn deserialize_optional_int64<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<i64>, D::Error> {
    let text = match Value::deserialize(deserializer)? {
        Value::Null => return Ok(None),
        Value::String(text) => text,
        value => value.to_string(),
    };
    let parse_float = || {
        let number = text.parse::<f64>().ok()?;
        (number.fract() == 0.0 && number.abs() < 2_f64.powi(63)).then_some(number as i64)
    };
    match text.parse().ok().or_else(parse_float) {
        None => Err(Error::invalid_value(Unexpected::Other(&text), &"a 64-bit integer")),
        number => Ok(number),
    }
}

fn deserialize_int64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    deserialize_optional_int64(deserializer).map(Option::unwrap_or_default)
}

#[derive(Message, Serialize, Deserialize)]
pub struct Empty {}

#[derive(Message, Deserialize)]
#[serde(default)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub value: String,
}

#[derive(Message, Deserialize)]
#[serde(default)]
pub struct Duration {
    #[prost(int64, tag = "1")]
    #[serde(deserialize_with = "deserialize_int64")]
    pub seconds: i64,
}

#[derive(Message, Serialize)]
pub struct GameServer {
    #[prost(message, required, tag = "1")]
    pub object_meta: ObjectMeta,
    #[prost(message, required, tag = "2")]
    pub spec: Spec,
    #[prost(message, required, tag = "3")]
    pub status: Status,
}

#[derive(Message, Serialize)]
pub struct ObjectMeta {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub namespace: String,
    #[prost(string, tag = "3")]
    pub uid: String,
    #[prost(string, tag = "4")]
    pub resource_version: String,
    #[prost(int64, tag = "5")]
    #[serde(serialize_with = "serialize_int64")]
    pub generation: i64,
    #[prost(int64, tag = "6")]
    #[serde(serialize_with = "serialize_int64")]
    pub creation_timestamp: i64,
    #[prost(int64, tag = "7")]
    #[serde(serialize_with = "serialize_int64")]
    pub deletion_timestamp: i64,
    #[prost(btree_map = "string, string", tag = "8")]
    pub annotations: BTreeMap<String, String>,
    #[prost(btree_map = "string, string", tag = "9")]
    pub labels: BTreeMap<String, String>,
}

#[derive(Message, Serialize)]
pub struct Spec {
    #[prost(message, required, tag = "1")]
    pub health: Health,
}

#[derive(Message, Serialize)]
pub struct Health {
    #[prost(bool, tag = "1")]
    pub disabled: bool,
    #[prost(int32, tag = "2")]
    pub period_seconds: i32,
    #[prost(int32, tag = "3")]
    pub failure_threshold: i32,
    #[prost(int32, tag = "4")]
    pub initial_delay_seconds: i32,
}

#[derive(Message, Serialize)]
pub struct Status {
    #[prost(string, tag = "1")]
    pub state: String,
    #[prost(string, tag = "2")]
    pub address: String,
    #[prost(message, repeated, tag = "7")]
    pub addresses: Vec<Address>,
    #[prost(message, repeated, tag = "3")]
    pub ports: Vec<Port>,
    #[prost(btree_map = "string, message", tag = "5")]
    pub counters: BTreeMap<String, CounterStatus>,
    #[prost(btree_map = "string, message", tag = "6")]
    pub lists: BTreeMap<String, ListStatus>,
}

#[derive(Message, Serialize)]
pub struct Address {
    #[prost(string, tag = "1")]
    pub r#type: String,
    #[prost(string, tag = "2")]
    pub address: String,
}

#[derive(Message, Serialize)]
pub struct Port {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(int32, tag = "2")]
    pub port: i32,
}

#[derive(PartialEq, Message, Serialize)]
pub struct CounterStatus {
    #[prost(int64, tag = "1")]
    #[serde(serialize_with = "serialize_int64")]
    pub count: i64,
    #[prost(int64, tag = "2")]
    #[serde(serialize_with = "serialize_int64")]
    pub capacity: i64,
}

#[derive(PartialEq, Message, Serialize)]
pub struct ListStatus {
    #[prost(int64, tag = "1")]
    #[serde(serialize_with = "serialize_int64")]
    pub capacity: i64,
    #[prost(string, repeated, tag = "2")]
    pub values: Vec<String>,
}

#[derive(Message, Serialize)]
pub struct Counter {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(int64, tag = "2")]
    #[serde(serialize_with = "serialize_int64")]
    pub count: i64,
    #[prost(int64, tag = "3")]
    #[serde(serialize_with = "serialize_int64")]
    pub capacity: i64,
}

#[derive(Message, Serialize)]
pub struct List {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(int64, tag = "2")]
    #[serde(serialize_with = "serialize_int64")]
    pub capacity: i64,
    #[prost(string, repeated, tag = "3")]
    pub values: Vec<String>,
}

/// `GetCounterRequest` and `GetListRequest`.
#[derive(Message)]
pub struct NameRequest {
    #[prost(string, tag = "1")]
    pub name: String,
}

/// An `i64` as a message is `google.protobuf.Int64Value`.
#[derive(Message, Deserialize)]
#[serde(default)]
pub struct CounterUpdate {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, optional, tag = "2")]
    #[serde(deserialize_with = "deserialize_optional_int64")]
    pub count: Option<i64>,
    #[prost(message, optional, tag = "3")]
    #[serde(deserialize_with = "deserialize_optional_int64")]
    pub capacity: Option<i64>,
    #[prost(int64, tag = "4")]
    #[serde(rename = "countDiff", deserialize_with = "deserialize_int64")]
    pub count_difference: i64,
}

#[derive(Message)]
pub struct UpdateCounterRequest {
    #[prost(message, required, tag = "1")]
    pub update: CounterUpdate,
}

#[derive(Message)]
pub struct FieldMask {
    #[prost(string, repeated, tag = "1")]
    pub paths: Vec<String>,
}

#[derive(Message)]
pub struct UpdateListRequest {
    #[prost(message, required, tag = "1")]
    pub list: List,
    #[prost(message, required, tag = "2")]
    pub update_mask: FieldMask,
}

/// The fields of a list that a request replaces. In JSON, their presence is the field mask.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct ListUpdate {
    #[serde(deserialize_with = "deserialize_optional_int64")]
    pub capacity: Option<i64>,
    pub values: Option<Vec<String>>,
}

/// `AddListValueRequest` and `RemoveListValueRequest`.
#[derive(Message, Deserialize)]
#[serde(default)]
pub struct ListValueRequest {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub value: String,
}
