//! The failure domains that two hosts share.

use std::fmt;

use super::HostIdentity;

/// The smallest failure domain that contains two hosts. A larger value survives more failures.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Separation {
    /// They are in one rack.
    SameRack,
    /// They are in different racks of one declared zone.
    SameZone,
    /// They share no declared failure domain.
    Separate,
}

/// A rack. Racks of different zones may have the same name.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rack {
    /// The name of the rack.
    pub name: String,
    /// Its zone, if one is declared.
    pub zone: Option<String>,
}

/// A host without a zone may be in any, so only the name of its rack is compared.
fn compute_separation(
    (rack, zone): (&String, &Option<String>),
    (other_rack, other_zone): (&String, &Option<String>),
) -> Separation {
    match zone.as_ref().zip(other_zone.as_ref()) {
        Some((zone, other_zone)) if zone != other_zone => Separation::Separate,
        _ if rack == other_rack => Separation::SameRack,
        Some(_) => Separation::SameZone,
        None => Separation::Separate,
    }
}

impl Rack {
    /// Returns the separation of `host` from the hosts of this rack.
    pub fn get_separation(&self, host: &HostIdentity) -> Separation {
        compute_separation((&self.name, &self.zone), (&host.rack, &host.zone))
    }

    /// Returns whether `other` is this rack. Unlike `==`, it allows that only one of them declares its zone.
    pub fn is_same_rack(&self, other: &Self) -> bool {
        compute_separation((&self.name, &self.zone), (&other.name, &other.zone))
            == Separation::SameRack
    }
}

impl fmt::Display for Rack {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.zone {
            Some(zone) => write!(formatter, "{zone}/{}", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}

impl HostIdentity {
    /// Returns the rack of this host, with its zone.
    pub fn get_rack(&self) -> Rack {
        Rack { name: self.rack.clone(), zone: self.zone.clone() }
    }

    /// Returns the separation of `other` from this host.
    pub fn get_separation(&self, other: &Self) -> Separation {
        compute_separation((&self.rack, &self.zone), (&other.rack, &other.zone))
    }

    /// Returns whether `other` is in the rack of this host.
    pub fn shares_rack(&self, other: &Self) -> bool {
        self.get_separation(other) == Separation::SameRack
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::AgentId;

    fn create_host((zone, rack): (Option<&str>, &str)) -> HostIdentity {
        let address = ([127, 0, 0, 1], 7_400).into();
        HostIdentity {
            agent: AgentId(1),
            name: "host".into(),
            rack: rack.into(),
            peer_address: address,
            player_address: address,
            zone: zone.map(String::from),
        }
    }

    #[test]
    fn separation_is_the_smallest_shared_domain_in_either_order() {
        for (first, second, expected) in [
            ((None, "1"), (None, "1"), Separation::SameRack),
            ((None, "1"), (None, "2"), Separation::Separate),
            ((Some("a"), "1"), (Some("a"), "1"), Separation::SameRack),
            ((Some("a"), "1"), (Some("a"), "2"), Separation::SameZone),
            ((Some("a"), "1"), (Some("b"), "1"), Separation::Separate),
            ((Some("a"), "1"), (None, "1"), Separation::SameRack),
            ((Some("a"), "1"), (None, "2"), Separation::Separate),
        ] {
            let (left, right) = (create_host(first), create_host(second));
            let actual = [left.get_separation(&right), right.get_rack().get_separation(&left)];
            assert_eq!(actual, [expected; 2], "{first:?} and {second:?}");
        }
    }
}
