//! The variants of the execution model that break one rule.

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Mutation {
    /// Rule 17: output leaves without the confirmation of the verifier.
    ReleaseUnverified,
    /// Rule 17: output leaves once the record is committed and verified, before the digest entry commits.
    ReleaseBeforeDigestCommit,
    /// Rule 18: a successor need not reproduce the digest entries that it adopts.
    IgnoreAdoptedDigests,
    /// Rule 18: no report voids a digest entry.
    NeverVoid,
    /// Rule 18: two equal results that differ from a digest entry void it.
    VoidByMajority,
    /// Rule 19: a process is kept although the log has another record for a step that it ran.
    KeepProcess,
    /// Rule 41: a process that ran a dropped record is discarded before the log has another one.
    DiscardBeforeReplacement,
    /// Rule 20: a process that has reproduced a binding digest is overwritten by another result.
    OverwriteReproduced,
    /// Rule 20: a verifier is overwritten before the void of the entry that it has confirmed is committed.
    OverwriteBeforeVoidCommits,
    /// Rule 21: a snapshot is used although no second replica has matched it.
    CopyUncertified,

    /// Rule 22: two equal results keep a primary that has reproduced an adopted digest from being copied.
    OutvoteAdoptedDigest,

    /// Rule 37: a change needs no follower that has reproduced the binding digests.
    ChangeWithoutVerifiedFollower,
    /// Rule 37: a primary that has not reproduced the binding digests changes the members.
    ChangeByUnverifiedPrimary,
    /// Rule 37: the new members need not hold the entries that void adopted ones.
    ChangeBeforeVoidIsHeld,
    /// Rule 37: the verifier may be a member that the pending change removes.
    VerifyOnLeavingMember,
    /// Rule 37: the verifier may be a learner that the pending change adds.
    VerifyOnLearner,
    /// Rule 38: the start entry is replicated before the reports of the sealed members take effect.
    VoidAfterStartEntry,
    /// Rule 38: a replica reports on an epoch that it has not left.
    VoidWithoutSeal,
    /// Rule 38: a replica forgets its confirmations when it loads a snapshot.
    ForgetConfirmations,
    /// Rule 38: a replica reports only its latest confirmation or release, so it voids no entry of an earlier epoch.
    ReportLatestEpochOnly,
    /// Rule 40: a follower drops a conflicting suffix before it has received a log of a higher rank.
    LowerRank,
    /// Rule 46: a primary also retracts an entry that it has released.
    RetractReleasedEntry,
    /// Rule 46: a replica loads the snapshot of another source than its primary.
    LoadFromOtherSource,
}
