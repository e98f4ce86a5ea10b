//! The event stream.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use understudy_protocol::program::ExitStatus;
use utoipa::{IntoParams, ToSchema};

/// The value of [`EventsQuery::after`] that skips all earlier events.
pub const LATEST_CURSOR: &str = "now";

/// The position of a request for events.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventsQuery {
    /// The cursor of an event or a page, or `now`. By default the page begins with the oldest event.
    pub after: Option<String>,
    /// Whether to wait up to 10 s for an event if there is none.
    #[param(required = false)]
    pub wait: bool,
}

/// What has happened to a match.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventKind {
    /// The match is protected for the first time.
    Started,
    /// The program listens, or has reported that it is ready. A match of a pool can now be allocated.
    Ready,
    /// A request or the program itself has allocated the match.
    Allocated,
    /// The match has another primary.
    FailedOver,
    /// The end of the program is recorded.
    Ended,
    /// Too few members remain for a takeover.
    Lost,
}

/// One change of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// The position after this event.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub cursor: String,
    /// What has happened.
    #[serde(rename = "type")]
    pub kind: EventKind,
    /// The name of the match.
    #[serde(rename = "match")]
    pub match_name: String,
    /// The identifier of the match.
    pub id: String,
    /// When it happened or was noticed, by the clock of one host.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, format = DateTime)]
    pub time: SystemTime,
    /// The pool that has started the match.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// For `failed_over`: the host of the new primary.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub primary: Option<String>,
    /// For `ended`: how the program has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub exit_status: Option<ExitStatus>,
    /// For `lost`: false if the hosts of the match may still return. Another `lost` or an `ended` then follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_final: Option<bool>,
    /// For a final `lost`: what has become of the members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

impl Event {
    /// Creates an event without a cursor or details.
    pub fn new(kind: EventKind, match_name: &str, id: String, time: SystemTime) -> Self {
        Self {
            cursor: String::new(),
            kind,
            match_name: match_name.into(),
            id,
            time,
            pool: None,
            primary: None,
            exit_status: None,
            is_final: None,
            reason: None,
        }
    }
}

/// Consecutive events, oldest first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    /// The events.
    pub events: Vec<Event>,
    /// The `after` of the next request, also if there are no events.
    pub cursor: String,
    /// Whether further events were stored already.
    pub has_more: bool,
}
