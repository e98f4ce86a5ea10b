//! The paths and the request messages of the gRPC methods.

use prost::Message;

use crate::call::{CallError, CallResult, Code, Method, Request};
use crate::messages::{
    Duration, Empty, ListUpdate, NameRequest, UpdateCounterRequest, UpdateListRequest,
};

pub fn find_method(path: &[u8]) -> Option<Method> {
    Some(match path.strip_prefix(b"/agones.dev.sdk.")? {
        b"SDK/Ready" => Method::Ready,
        b"SDK/Allocate" => Method::Allocate,
        b"SDK/Shutdown" => Method::Shutdown,
        b"SDK/Health" => Method::Health,
        b"SDK/GetGameServer" => Method::GetGameServer,
        b"SDK/WatchGameServer" => Method::WatchGameServer,
        b"SDK/SetLabel" => Method::SetLabel,
        b"SDK/SetAnnotation" => Method::SetAnnotation,
        b"SDK/Reserve" => Method::Reserve,
        b"beta.SDK/GetCounter" => Method::GetCounter,
        b"beta.SDK/UpdateCounter" => Method::UpdateCounter,
        b"beta.SDK/GetList" => Method::GetList,
        b"beta.SDK/UpdateList" => Method::UpdateList,
        b"beta.SDK/AddListValue" => Method::AddListValue,
        b"beta.SDK/RemoveListValue" => Method::RemoveListValue,
        _ => return None,
    })
}

fn decode_message<M: Message + Default>(bytes: &[u8]) -> CallResult<M> {
    M::decode(bytes).map_err(CallError::describe_malformed_request)
}

/// Decodes the message of `method`. A message of a stream is no request.
pub fn decode_request(method: Method, bytes: &[u8]) -> CallResult<Option<Request>> {
    let decode_empty = |request| decode_message::<Empty>(bytes).map(|_| request);
    let decode_name = || decode_message::<NameRequest>(bytes).map(|request| request.name);
    Ok(Some(match method {
        Method::Health | Method::WatchGameServer => return Ok(None),
        Method::Ready => decode_empty(Request::Ready)?,
        Method::Allocate => decode_empty(Request::Allocate)?,
        Method::Shutdown => decode_empty(Request::Shutdown)?,
        Method::GetGameServer => decode_empty(Request::GetGameServer)?,
        Method::SetLabel => Request::SetLabel(decode_message(bytes)?),
        Method::SetAnnotation => Request::SetAnnotation(decode_message(bytes)?),
        Method::Reserve => Request::Reserve { seconds: decode_message::<Duration>(bytes)?.seconds },
        Method::GetCounter => Request::GetCounter(decode_name()?),
        Method::UpdateCounter => {
            Request::UpdateCounter(decode_message::<UpdateCounterRequest>(bytes)?.update)
        }
        Method::GetList => Request::GetList(decode_name()?),
        Method::UpdateList => apply_field_mask(decode_message(bytes)?)?,
        Method::AddListValue => Request::AddListValue(decode_message(bytes)?),
        Method::RemoveListValue => Request::RemoveListValue(decode_message(bytes)?),
    }))
}

/// An empty mask selects the fields that differ from their defaults. The Node.js SDK sends one.
fn apply_field_mask(
    UpdateListRequest { list, update_mask }: UpdateListRequest,
) -> CallResult<Request> {
    let paths = update_mask.paths;
    if let Some(path) = paths.iter().find(|it| !matches!(&***it, "name" | "capacity" | "values")) {
        let message = format!("invalid argument: a list has no field {path:?}");
        return Err(CallError::new(Code::Unknown, message));
    }
    let is_selected = |field: &str, is_populated: bool| {
        paths.iter().any(|path| path == field) || paths.is_empty() && is_populated
    };
    let update = ListUpdate {
        capacity: is_selected("capacity", list.capacity != 0).then_some(list.capacity),
        values: is_selected("values", !list.values.is_empty()).then_some(list.values),
    };
    Ok(Request::UpdateList(list.name, update))
}
