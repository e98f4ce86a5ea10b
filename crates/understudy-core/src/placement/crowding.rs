//! The rule that spreads the copies of a match over zones and racks.

use understudy_protocol::records::{MAX_MEMBER_COUNT, Separation};

/// The loss of a zone with this many of four members leaves a seal quorum.
const MAX_ZONE_COPY_COUNT: usize = 2;

/// What one more copy on a host would share with the other copies of its match. The least is best.
///
/// The limit of a zone comes before that of a rack: a third copy in a zone lets one failure lose the
/// match, and a second copy in a rack needs two failures for that.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Crowding {
    /// The copies in the zone beyond `MAX_ZONE_COPY_COUNT`, the new one included.
    excess_zone_copy_count: usize,
    /// The other copies in the rack.
    rack_copy_count: usize,
    /// The other copies in the zone. Without a declared zone, that is the rack.
    zone_copy_count: usize,
}

impl Crowding {
    /// Computes the crowding of a host from its `separations` from the other copies.
    pub(super) fn new(separations: impl IntoIterator<Item = Separation>) -> Self {
        let mut crowding = Self::default();
        for separation in separations {
            crowding.rack_copy_count += usize::from(separation == Separation::SameRack);
            crowding.zone_copy_count += usize::from(separation != Separation::Separate);
        }
        crowding.excess_zone_copy_count =
            (crowding.zone_copy_count + 1).saturating_sub(MAX_ZONE_COPY_COUNT);
        crowding
    }

    pub(super) fn get_rack_copy_count(self) -> usize {
        self.rack_copy_count
    }

    /// Returns whether a set of `member_count` survives more failures with this crowding than with
    /// `other`, which justifies a copy. A second member in a zone is harmless only among four: the pause of
    /// one of three members removes it at once, which may leave that pair alone.
    pub(super) fn is_safer_than(self, other: Self, member_count: usize) -> bool {
        let get_risk = |crowding: Self| match member_count == MAX_MEMBER_COUNT {
            true => Self { zone_copy_count: 0, ..crowding },
            false => crowding,
        };
        get_risk(self) < get_risk(other)
    }

    /// Returns whether the zone would have three of `member_count` four members. Its loss would leave
    /// no seal quorum, whereas the match survives it without this copy.
    pub(super) fn endangers_seal_quorum(self, member_count: usize) -> bool {
        member_count == MAX_MEMBER_COUNT && self.zone_copy_count == MAX_ZONE_COPY_COUNT
    }

    /// Returns whether the host has its own rack, and a zone with at most the mean of `copy_count`
    /// other copies in `zone_count` zones.
    pub(super) fn is_ideal(self, copy_count: usize, zone_count: usize) -> bool {
        self.rack_copy_count == 0 && self.zone_copy_count <= copy_count / zone_count.max(1)
    }
}
