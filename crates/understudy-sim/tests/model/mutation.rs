//! The variants of the protocol that break one rule.

/// A rule of the protocol that a variant of the model breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mutation {
    /// A member claims with a spare that has confirmed nothing.
    ClaimBeforeSeeding,
    /// The order is confirm, claim, seal.
    ClaimBeforeSealing,
    /// A confirmation that precedes the seal still counts after a further step or lease.
    OutdatedConfirmation,
    /// A member releases its spare, and still relies on its confirmation.
    ConfirmationAfterRelease,
    /// The order is confirm, resume, claim.
    ResumptionBeforeClaim,
    /// A claimant that gets no answer returns to its epoch.
    UnsealAfterTimeout,
    /// A claimant that gets no answer dismisses its spare and claims with another.
    ChangedClaim,
    /// A spare that has confirmed a seal discards itself on a timeout.
    CandidateTimeout,
    /// A spare that has confirmed a seal discards itself on the record of the sealed epoch.
    DiscardOnCurrentRecord,
    /// A spare never reads the record.
    CandidateNeverAdopts,
    /// A primary sends without a lease.
    NoLease,
    /// A successor does not wait out its grant.
    NoWait,
    /// A sealed backup still grants leases.
    GrantAfterSeal,
    /// A spare does not inherit the wait of the member whose seal it confirms.
    NoInheritedWait,
    /// A spare takes records that the backup has not acknowledged.
    UnacknowledgedRecords,
    /// A spare takes the further records of a claimant, although it has confirmed for the other member too.
    RecordsOfContestedClaim,
    /// A spare takes records from a member of an earlier epoch.
    RecordsFromEarlierEpoch,
    /// A member that has not claimed dismisses a spare that has confirmed a seal.
    DismissalAfterConfirmation,
    /// A spare confirms a seal by its step number, without the output digest.
    ConfirmationByStepNumber,
    /// A spare confirms a seal although its records after the sealed step are not the member's.
    ConfirmationWithForeignRecords,
    /// A deposed member rejoins by its output digest, and takes over the hash chain of the primary.
    RejoinByOutputDigest,
}
