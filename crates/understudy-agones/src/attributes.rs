//! The calls that read or change labels, annotations, counters and lists.

use std::collections::BTreeSet;

use understudy_protocol::agones::{Attributes, Counter, List, MAX_LIST_CAPACITY, SDK_KEY_PREFIX};

use crate::call::{CallError, CallResult, Code, Response};
use crate::messages::{self, CounterUpdate, KeyValue, ListUpdate, ListValueRequest};

/// The bound of Kubernetes on a name or a label value.
const MAX_NAME_BYTES: usize = 63;

const NAME_RULE: &str =
    "1 to 63 letters, digits, '-', '_' or '.', of which the first and last are letters or digits";

fn is_name(text: &str) -> bool {
    let bytes = text.as_bytes();
    bytes.len() <= MAX_NAME_BYTES
        && [bytes.first(), bytes.last()].iter().all(|it| it.is_some_and(u8::is_ascii_alphanumeric))
        && bytes.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(byte))
}

/// Returns the key under which the `kind` of attribute with `key` is stored.
fn qualify_key(kind: &str, key: &str) -> CallResult<String> {
    is_name(key).then(|| format!("{SDK_KEY_PREFIX}{key}")).ok_or_else(|| {
        let message = format!("invalid {kind} key {key:?}: expected {NAME_RULE}");
        CallError::new(Code::InvalidArgument, message)
    })
}

pub fn set_label(attributes: &mut Attributes, KeyValue { key, value }: KeyValue) -> CallResult {
    let key = qualify_key("label", &key)?;
    if !value.is_empty() && !is_name(&value) {
        let message = format!("invalid label value {value:?}: expected nothing, or {NAME_RULE}");
        return Err(CallError::new(Code::InvalidArgument, message));
    }
    attributes.labels.insert(key, value);
    Ok(Response::EMPTY)
}

pub fn set_annotation(attributes: &mut Attributes, request: KeyValue) -> CallResult {
    attributes.annotations.insert(qualify_key("annotation", &request.key)?, request.value);
    Ok(Response::EMPTY)
}

fn describe_missing_item(kind: &str, name: &str) -> CallError {
    let message = format!("{kind} not found: no --agones-{kind} option declares {name:?}");
    CallError::new(Code::Unknown, message)
}

fn describe_range_error(detail: String) -> CallError {
    CallError::new(Code::Unknown, format!("out of range: {detail}"))
}

pub fn get_counter(attributes: &Attributes, name: String) -> CallResult {
    let &Counter { count, capacity } =
        attributes.counters.get(&name).ok_or_else(|| describe_missing_item("counter", &name))?;
    Ok(Response::Counter(messages::Counter { name, count, capacity }))
}

/// A capacity below the current count lowers the count. A requested count must be in range.
pub fn update_counter(attributes: &mut Attributes, update: CounterUpdate) -> CallResult {
    let CounterUpdate { name, count, capacity, count_difference } = update;
    if (count, capacity, count_difference) == (None, None, 0) {
        let message = "invalid argument: the update has no count, capacity or countDiff";
        return Err(CallError::new(Code::Unknown, message));
    }
    let counter = attributes.counters.get_mut(&name);
    let counter = counter.ok_or_else(|| describe_missing_item("counter", &name))?;
    let capacity = capacity.unwrap_or(counter.capacity);
    let base_count = i128::from(count.unwrap_or(counter.count.min(capacity)));
    let new_count = base_count + i128::from(count_difference);
    for count in [base_count, new_count] {
        if !(0..=capacity.into()).contains(&count) {
            return Err(describe_range_error(format!(
                "counter {name:?} cannot have count {count} and capacity {capacity}"
            )));
        }
    }
    *counter = Counter { count: new_count as i64, capacity };
    get_counter(attributes, name)
}

pub fn get_list(attributes: &Attributes, name: String) -> CallResult {
    let List { capacity, values } =
        attributes.lists.get(&name).ok_or_else(|| describe_missing_item("list", &name))?.clone();
    Ok(Response::List(messages::List { name, capacity, values }))
}

fn find_list<'a>(attributes: &'a mut Attributes, name: &str) -> CallResult<&'a mut List> {
    attributes.lists.get_mut(name).ok_or_else(|| describe_missing_item("list", name))
}

/// Values that remain keep their order, new ones follow, and those beyond the capacity are dropped.
pub fn update_list(attributes: &mut Attributes, name: String, update: ListUpdate) -> CallResult {
    let list = find_list(attributes, &name)?;
    list.capacity = update.capacity.unwrap_or(list.capacity);
    if !(0..=MAX_LIST_CAPACITY).contains(&list.capacity) {
        let capacity = list.capacity;
        return Err(describe_range_error(format!(
            "list {name:?} cannot have capacity {capacity}; expected 0 to {MAX_LIST_CAPACITY}"
        )));
    }
    if let Some(values) = update.values {
        let mut missing_values: BTreeSet<&String> = values.iter().collect();
        list.values.retain(|value| missing_values.remove(value));
        list.values.extend(values.iter().filter(|value| missing_values.remove(value)).cloned());
    }
    list.values.truncate(list.capacity as usize);
    get_list(attributes, name)
}

pub fn add_list_value(attributes: &mut Attributes, request: ListValueRequest) -> CallResult {
    let ListValueRequest { name, value } = request;
    let List { capacity, values } = find_list(attributes, &name)?;
    if values.len() as i64 >= *capacity {
        return Err(describe_range_error(format!("list {name:?} is full at capacity {capacity}")));
    }
    if values.contains(&value) {
        let message = format!("already exists: list {name:?} contains {value:?}");
        return Err(CallError::new(Code::Unknown, message));
    }
    values.push(value);
    get_list(attributes, name)
}

pub fn remove_list_value(attributes: &mut Attributes, request: ListValueRequest) -> CallResult {
    let ListValueRequest { name, value } = request;
    let values = &mut find_list(attributes, &name)?.values;
    let index = values.iter().position(|it| *it == value).ok_or_else(|| {
        let message = format!("not found: list {name:?} does not contain {value:?}");
        CallError::new(Code::Unknown, message)
    })?;
    values.remove(index);
    get_list(attributes, name)
}
