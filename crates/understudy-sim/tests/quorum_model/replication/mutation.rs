//! The variants of the replication model that break one rule.

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Mutation {
    /// Rule 1: a follower restarts empty, with its old identifier.
    ReuseIdentifier,
    /// Rule 2: two of three members are a commit quorum.
    CommitOnTwoOfThree,
    /// Rule 2: two of four members are a commit quorum.
    CommitOnTwoOfFour,
    /// Rule 2: one of four members is a seal quorum.
    SealOneOfFour,
    /// Rule 3: a replica accepts appends of an earlier epoch.
    AcceptEarlierEpoch,
    /// Rule 4: appends match by index alone.
    MatchByIndex,
    /// Rule 5: a primary sends without leases.
    SendWithoutLease,
    /// Rule 5: the lease of one follower suffices.
    SendWithOneLease,
    /// Rule 6: a takeover removes the previous primary.
    RemovePrimaryInTakeover,
    /// Rule 7: claims compare the epoch instead of the revision.
    CompareEpochOnly,
    /// Rule 7: a primary that cannot commit does not learn of the epoch in the record.
    IgnoreRecordWhileFrozen,
    /// Rule 8: a member answers a seal before its leases have expired.
    SkipLeaseWait,
    /// Rule 9: the winner keeps its own log.
    AdoptOwnLog,
    /// Rule 9: the winner adopts the longest log.
    AdoptLongestLog,
    /// Rule 10: adopted entries are released before the start entry commits.
    ReleaseBeforeStartEntry,
    /// Rule 11: the new members need not hold the committed entries.
    ChangeBeforeCatchUp,
    /// Rule 11: the new members need not hold the start entry.
    ChangeBeforeStartEntry,
    /// Rule 11: a change also needs a commit quorum of the old members.
    RequireOldQuorumForChange,
    /// Rule 12: during a change, the old members suffice for a commit.
    CommitOnOldMembers,
    /// Rule 12: during a change, the new members suffice for a commit.
    CommitOnNewMembers,
    /// Rule 12: during a change, the leases of the old members suffice.
    LeaseFromOldMembers,
    /// Rule 12: a timeout ends a change whose outcome is unknown.
    AbandonChange,
    /// Rule 24: a hand-over replaces the primary by a learner.
    HandOverToLearner,
    /// Rule 25: a primary sends after it has returned its leases.
    SendAfterLeaseReturn,
    /// Rule 25: a return also voids the grants for later epochs.
    VoidLaterGrants,
    /// Rule 25: a claimant that is not active returns leases.
    ReturnLeasesWhileSealing,
    /// Rule 27: an exit is recorded before it is committed.
    RecordUncommittedExit,
    /// Rule 28: a follower records a stop at the end of its log, without a takeover.
    StopWithoutTakeover,
    /// Rule 28: the final step of a stop is the commit index, which may precede adopted entries.
    StopAtCommitIndex,
    /// Rule 28: a stop claim is retried on a later epoch.
    RetryStopInLaterEpoch,
    /// Rule 28: the primary resumes after a timeout of its stop claim.
    ResumeAfterStopClaim,
    /// Rule 30: a loss is recorded although the active primary survives.
    RecordLossWithActivePrimary,
    /// Rules 31 and 36: claims are stored on a record that the arbiter has rolled back.
    ClaimOnStaleRecord,
    /// Rule 32: a closed replica answers seals of its generation.
    AnswerSealWhileClosed,
    /// Rule 32: a replica closes for the primary of an earlier epoch than it has accepted.
    CloseForEarlierEpoch,
    /// Rule 32: a closed replica ignores the appends of later epochs of its generation.
    IgnoreAppendsWhileClosed,
    /// Rule 32: a primary keeps closing after a seal quorum has rejected it.
    NeverAbandonClosing,
    /// Rule 32: a closing primary that an append deposes does not return its leases.
    KeepLeasesWhenDeposed,
    /// Rule 33: the primary advances the generation once one follower has closed.
    AdvanceWithoutQuorum,
    /// Rule 33: during a change, the old members suffice to close the generation.
    CloseOldMembersOnly,
    /// Rule 33: the primary returns the leases of its old epoch when it advances the generation.
    ReturnLeasesOnAdvance,
    /// Rule 33: the primary writes its record with the next epoch instead of the next generation.
    RewriteWithNextEpoch,
    /// Rule 34: the primary repeats its write under a further identity of the arbiter.
    RewriteUnderAnyIdentity,
    /// Rule 35: the record of the new generation omits the end that the primary has claimed.
    RewriteWithoutEnd,
    /// Rule 39: a primary changes the members before the leases of its predecessors have expired.
    ChangeDuringLeaseWait,
    /// Rule 39: a primary returns its leases before those of its predecessors have expired.
    ReturnLeasesDuringWait,
}
