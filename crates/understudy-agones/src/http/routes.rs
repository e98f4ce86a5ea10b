//! The paths and the JSON bodies of the HTTP API.

use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::call::{CallError, CallResult, Code, Method, Request};
use crate::messages::{CounterUpdate, Duration, Empty, ListValueRequest};

#[derive(Debug, Serialize, Deserialize)]
pub struct Route {
    pub method: Method,
    /// The counter or the list that the path names.
    name: String,
}

/// Returns the route of a request line with `verb` and `target`.
pub fn find_route(verb: &str, target: &str) -> CallResult<Route> {
    let path = target.split('?').next().unwrap_or_default();
    let find_name = |prefix: &str| path.strip_prefix(prefix).filter(|name| !name.contains('/'));
    let (name, methods): (_, &[_]) = if let Some(name) = find_name("/v1beta1/counters/") {
        (name, &[("GET", Method::GetCounter), ("PATCH", Method::UpdateCounter)])
    } else if let Some(name) = find_name("/v1beta1/lists/") {
        match name.rsplit_once(':') {
            Some((name, "addValue")) => (name, &[("POST", Method::AddListValue)]),
            Some((name, "removeValue")) => (name, &[("POST", Method::RemoveListValue)]),
            _ => (name, &[("GET", Method::GetList), ("PATCH", Method::UpdateList)]),
        }
    } else {
        match path {
            "/ready" => ("", &[("POST", Method::Ready)]),
            "/allocate" => ("", &[("POST", Method::Allocate)]),
            "/shutdown" => ("", &[("POST", Method::Shutdown)]),
            "/health" => ("", &[("POST", Method::Health)]),
            "/reserve" => ("", &[("POST", Method::Reserve)]),
            "/gameserver" => ("", &[("GET", Method::GetGameServer)]),
            "/watch/gameserver" => ("", &[("GET", Method::WatchGameServer)]),
            "/metadata/label" => ("", &[("PUT", Method::SetLabel)]),
            "/metadata/annotation" => ("", &[("PUT", Method::SetAnnotation)]),
            _ => {
                let message = format!("{path} is no path of the stable or beta Agones SDK");
                return Err(CallError::new(Code::NotFound, message));
            }
        }
    };
    let &(_, method) = methods.iter().find(|(it, _)| *it == verb).ok_or_else(|| {
        CallError::new(Code::Unimplemented, format!("{path} does not allow the method {verb}"))
    })?;
    Ok(Route { method, name: percent_decode_str(name).decode_utf8_lossy().into_owned() })
}

/// Decodes the first JSON value of `body`. An empty body is an empty message.
fn decode_body<T: DeserializeOwned + Default>(body: &[u8]) -> CallResult<T> {
    let value = serde_json::Deserializer::from_slice(body).into_iter().next().transpose();
    value.map(Option::unwrap_or_default).map_err(CallError::describe_malformed_request)
}

impl Route {
    /// Decodes the request with `body`. A stream has none.
    pub fn decode_request(self, body: &[u8]) -> CallResult<Option<Request>> {
        let Self { method, name } = self;
        let decode_empty = |request| decode_body::<Empty>(body).map(|_| request);
        let decode_value = |name| decode_body(body).map(|it| ListValueRequest { name, ..it });
        Ok(Some(match method {
            Method::Health | Method::WatchGameServer => return Ok(None),
            Method::Ready => decode_empty(Request::Ready)?,
            Method::Allocate => decode_empty(Request::Allocate)?,
            Method::Shutdown => decode_empty(Request::Shutdown)?,
            Method::GetGameServer => Request::GetGameServer,
            Method::SetLabel => Request::SetLabel(decode_body(body)?),
            Method::SetAnnotation => Request::SetAnnotation(decode_body(body)?),
            Method::Reserve => Request::Reserve { seconds: decode_body::<Duration>(body)?.seconds },
            Method::GetCounter => Request::GetCounter(name),
            Method::UpdateCounter => {
                Request::UpdateCounter(CounterUpdate { name, ..decode_body(body)? })
            }
            Method::GetList => Request::GetList(name),
            Method::UpdateList => Request::UpdateList(name, decode_body(body)?),
            Method::AddListValue => Request::AddListValue(decode_value(name)?),
            Method::RemoveListValue => Request::RemoveListValue(decode_value(name)?),
        }))
    }
}
