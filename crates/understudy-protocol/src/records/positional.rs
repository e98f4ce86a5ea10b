//! Serializes the records of a match as arrays, because field names would be half of the bytes that a
//! listing reads. See journal/listing.md.
//!
//! A derived `Deserialize` accepts both an object and an array in declaration order, so both forms have
//! the same format version.
//!
//! The order and the number of the array elements are part of the stored format. Earlier releases
//! reject a longer array but ignore an unknown name. A new field is therefore declared last, has
//! `#[serde(default)]`, and is listed here after `; added:`. Its struct is written as an array while
//! all added fields have their defaults, and as an object otherwise.

use serde::ser::{SerializeSeq, SerializeStruct};
use serde::{Serialize, Serializer};

use super::{
    HostIdentity, MatchDescriptor, MatchRecord, MatchStatus, Member, RECORD_FORMAT_VERSION,
    ReconfigurationReport,
};
use crate::program::Port;

/// A value whose structs serialize as tuples.
pub(super) struct Positional<'a, T>(pub(super) &'a T);

pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The pattern is exhaustive, so a struct with an unlisted field does not compile. The envelope holds the field
/// after `; omitted:`.
macro_rules! define_field_order {
    ($name:ident: $($field:ident $(as $wrapper:ident)?),+ $(; added: $($added:ident),+ $(; omitted: $omitted:ident)?)?) => {
        impl Serialize for Positional<'_, $name> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let $name { $($field),+ $($(, $added)+ $(, $omitted: _)?)? } = self.0;
                if ![$($(is_default($added)),+)?].contains(&false) {
                    return ($($($wrapper)?($field)),+).serialize(serializer);
                }
                let field_count = [$(stringify!($field)),+ $($(, stringify!($added))+)?].len();
                let mut object = serializer.serialize_struct(stringify!($name), field_count)?;
                $(object.serialize_field(stringify!($field), &$($wrapper)?($field))?;)+
                $($(object.serialize_field(stringify!($added), $added)?;)+)?
                object.end()
            }
        }

        impl Serialize for Positional<'_, Vec<$name>> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_seq(self.0.iter().map(Positional))
            }
        }
    };
}

/// Returns `member` as nested arrays that include the added fields.
fn list_member_fields(member: &Member) -> impl Serialize {
    let HostIdentity { agent, name, rack, peer_address, player_address, zone } = &member.host;
    (member.replica, (agent, name, rack, peer_address, player_address, zone))
}

/// Version 1 ends after `end`. The later version has no earlier readers, so it is a longer array.
impl Serialize for Positional<'_, MatchRecord> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let MatchRecord {
            descriptor,
            epoch,
            primary,
            backup,
            cause,
            drift_count,
            preemption_count,
            end,
            further_followers,
            undecided_count,
            is_unverified,
            offered_revision,
        } = self.0;
        let is_extended = self.0.get_format_version() != RECORD_FORMAT_VERSION;
        let mut array = serializer.serialize_seq(None)?;
        array.serialize_element(&Positional(descriptor))?;
        array.serialize_element(epoch)?;
        for member in [primary, backup] {
            match is_extended {
                true => array.serialize_element(&list_member_fields(member))?,
                false => array.serialize_element(&Positional(member))?,
            }
        }
        array.serialize_element(cause)?;
        array.serialize_element(drift_count)?;
        array.serialize_element(preemption_count)?;
        array.serialize_element(end)?;
        if is_extended {
            array.serialize_element(&Vec::from_iter(
                further_followers.iter().map(list_member_fields),
            ))?;
            array.serialize_element(undecided_count)?;
        }
        if *is_unverified {
            array.serialize_element(is_unverified)?;
            array.serialize_element(offered_revision)?;
        }
        array.end()
    }
}

define_field_order!(
    MatchStatus: id, epoch, spare_host, memory_drift_step, unsupported_features,
    history as Positional; added: has_listened, connection_failures, unreachable_ports, overload,
    second_spare_host
);
define_field_order!(Port: transport, number);
define_field_order!(HostIdentity: agent, name, rack, peer_address, player_address; added: zone);
define_field_order!(Member: replica, host as Positional);
define_field_order!(
    MatchDescriptor: id, name, ports as Positional, labels, request_hash, memory_request_bytes,
    is_recorded, is_pinned, created_at; added: arbiter_shard, destinations, copy_count;
    omitted: start_revision
);
define_field_order!(
    ReconfigurationReport: epoch, cause, primary_host, backup_host, completed_at,
    detected_microseconds, seeded_microseconds, claimed_microseconds, resumed_microseconds,
    freeze_microseconds, seeded_bytes, drift_step; added: replaced_host
);

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Released {
        count: u32,
        ports: Vec<Port>,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    struct Extended {
        count: u32,
        ports: Vec<Port>,
        #[serde(default)]
        label: Option<String>,
    }

    define_field_order!(Extended: count, ports as Positional; added: label);

    #[test]
    fn both_releases_read_a_struct_with_an_added_field() {
        for (label, expected_text) in [
            (None, r#"[1,[["udp",2]]]"#),
            (Some("a".to_owned()), r#"{"count":1,"ports":[["udp",2]],"label":"a"}"#),
        ] {
            let ports = vec![Port { transport: crate::program::Transport::Udp, number: 2 }];
            let value = Extended { count: 1, ports: ports.clone(), label };
            let text = serde_json::to_string(&Positional(&value)).unwrap();
            assert_eq!(text, expected_text);
            assert_eq!(serde_json::from_str::<Extended>(&text).unwrap(), value);
            let released: Released = serde_json::from_str(&text).unwrap();
            assert_eq!(released, Released { count: 1, ports });
        }
    }
}
