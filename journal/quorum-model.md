# The model of the quorum protocol

## Problem

The quorum protocol was designed with two C++ models, one of the log (rules 1 to 12) and one of drift (17 to 21). They ran apart, and omitted
progress, clocks, players, hand-overs, ends and an arbiter that loses its data. The two-member protocol had needed many fixes in exactly those
areas. So all of it was modelled before the switch, in `crates/understudy-sim/tests/quorum_model`.

## The rules

A **commit quorum** is three members, or both of two. A **seal quorum** is a set that intersects each commit quorum. A primary is **active** once it has
finished rules 8 and 9. A digest entry is **binding** until it is void. The last column has the variants that the tests show to fail.

| | Log, takeover and members | Variants |
|---|---|---|
| 1 | A record names an epoch, a primary and two to four members. No identifier is used twice | `ReuseIdentifier` |
| 2 | Entries commit on a commit quorum, and a takeover needs a seal quorum | `CommitOnTwoOfThree`, `CommitOnTwoOfFour`, `SealOneOfFour` |
| 3 | Messages of an earlier epoch are rejected. A primary stops when it learns of a later one | `AcceptEarlierEpoch` |
| 4 | A follower compares epoch and index, and drops a suffix that conflicts | `MatchByIndex` |
| 5 | Sending needs the leases of a commit quorum | `SendWithoutLease`, `SendWithOneLease` |
| 6 | A takeover begins with a claim, which raises the epoch and leaves the members unchanged | `RemovePrimaryInTakeover` |
| 7 | A claim compares the revision. Its failure tells the sender the record | `CompareEpochOnly`, `IgnoreRecordWhileFrozen` |
| 8 | The winner seals a seal quorum, and waits until their leases have expired | `SkipLeaseWait` |
| 9 | It adopts the log whose last entry has the highest epoch, and the longest of those | `AdoptOwnLog`, `AdoptLongestLog` |
| 10 | Nothing is released before its start entry commits | `ReleaseBeforeStartEntry` |
| 11 | The primary changes the members once a commit quorum of the new set holds the start entry and all committed entries. The old set need not answer | `ChangeBeforeCatchUp`, `ChangeBeforeStartEntry`, `RequireOldQuorumForChange` |
| 12 | While the outcome of that claim is unknown, each quorum is one of both sets | `CommitOnOldMembers`, `CommitOnNewMembers`, `LeaseFromOldMembers`, `AbandonChange` |
| 13 to 15 | Policy: who claims when, when a silent member is removed, and who runs uncommitted records. The models permit any policy | |
| 16 | An agent that gives a player a route tells the members its epoch | `RouteWithoutNotice` |

| | Execution | Variants |
|---|---|---|
| 17 | Output leaves once a digest entry has committed, and the verifier that it names has confirmed it | `ReleaseUnverified`, `ReleaseBeforeDigestCommit` |
| 18 | An adopted digest entry binds the successor. It is void if its author never released it, or its verifier never confirmed it | `IgnoreAdoptedDigests`, `NeverVoid`, `VoidByMajority` |
| 19 | A process is discarded if the log has another record for a step that it ran | `KeepProcess` |
| 20 | A process that has reproduced a binding entry of its own log loads only a snapshot with that result. So does one that has confirmed an entry of an earlier epoch, until the start entry and the voids of its primary are committed | `OverwriteReproduced`, `OverwriteBeforeVoidCommits` |
| 21 | A snapshot is used once a second replica has matched it | `CopyUncertified` |
| 22 | In a dispute the first two equal digests win, but never against an adopted binding entry | `OutvoteAdoptedDigest` |
| 23 | Otherwise all members must have reported or timed out. Then one of two preempted members wins, or else the primary. It is copied, and the match is marked as undecided | `DecideOnTwoPreemptions`, `DecideOnTie` |
| 37 | A change of members needs the primary and a follower of the new set to have reproduced the binding entries. Voids count like the start entry in rule 11. During the change, a verifier is in both sets. If the only follower is replaced, it verifies | `ChangeByUnverifiedPrimary`, `ChangeWithoutVerifiedFollower`, `ChangeBeforeVoidIsHeld`, `VerifyOnLeavingMember`, `VerifyOnLearner` |
| 38 | A replica reports for rule 18 once it has left the epoch of the entry, and remembers for each epoch, across snapshots, what it confirmed or released. The reports of the sealed members take effect with the start entry | `VoidWithoutSeal`, `ForgetConfirmations`, `ReportLatestEpochOnly`, `VoidAfterStartEntry` |
| 40 | The rank that rule 9 gives a log never decreases. A replica drops a suffix only together with entries that raise it | `LowerRank` |
| 41 | A process that ran a dropped record stays until then, and its replica appends that record again as the primary. A primary without a process appends none. See [LR1](bugs/loss-during-a-repair.md) | `DiscardBeforeReplacement` |
| 46 | A primary may retract the entries of its own epoch that it has not released. A replica then loads snapshots only from its primary, as it always does in production | `RetractReleasedEntry`, `LoadFromOtherSource` |

| | Hand-overs, leases and ends | Variants |
|---|---|---|
| 24 | A hand-over is a takeover by a member. Anybody may send its claim, and the primary plays on until it learns the result | `HandOverToLearner` |
| 25 | An active primary that has stopped for good may return its leases. That voids the grants for its epoch and all earlier ones | `SendAfterLeaseReturn`, `VoidLaterGrants`, `ReturnLeasesWhileSealing` |
| 26 | A lease runs from its request. The grantor adds the margin for clock rates, and keeps its latest deadline. The winner may wait out the remainder from the answer to its seal, with no further margin | `TimeLeaseFromGrant`, `OmitRateMargin`, `OverwriteDeadline`, `TimeWaitFromSeal`, `StopClockInPause` |
| 39 | A winner may append while it waits for the leases of its predecessors. Until then it releases nothing, changes no members and returns no leases | `ChangeDuringLeaseWait`, `ReturnLeasesDuringWait` |
| 27 | An exit is recorded once its step is committed and verified, by anybody who knows that, on any revision | `RecordUncommittedExit` |
| 28 | Only the active primary of the record's epoch records a stop with a final step, which covers its committed and its adopted entries. It releases nothing after sending that claim. The files are those of a process that has reproduced that step | `StopWithoutTakeover`, `StopAtCommitIndex`, `RetryStopInLaterEpoch`, `ResumeAfterStopClaim` |
| 29 | A stop that reaches neither that primary nor a seal quorum names no final step | `StopWithoutTakeover` |
| 30 | A loss is recorded if neither the active primary nor a seal quorum survives. It names no final step | `RecordLossWithActivePrimary` |
| 42 | A forced stop names a final replica, which runs its log and then exports: the active primary or a member that is a seal quorum by itself names itself, a claimant its predecessor, and any other member the primary of the record | `NameFollower`, `NameClaimant`, `ExportWithoutCatchUp` |
| 43 | A follower of four members takes over for a stop only while another member answers it | `ClaimWithoutAnswer` |
| 44 | The files of a running match are served once two certified members have exported equal ones of a released step. Only a difference at one step is damage | `ServeUnconfirmed`, `ConfirmByCopy`, `ServeUnreleased`, `CompareDifferentSteps` |
| 45 | The final files are those that two members have exported. Otherwise they are marked as unverified | `PreferFinalReplica`, `OmitUnverifiedMark` |

| | An arbiter that loses its data | Variants |
|---|---|---|
| 31 | The content of the arbiter has an identity, which is replaced after a rollback. No claim is stored on a record that was written under an earlier identity | `ClaimOnStaleRecord`, `OmitWitnessKey`, `KeepContent`, `KeepBase`, `AcceptEarlierContent` |
| 32 | An active primary with a stale record asks its followers to **close** the generation. A closed replica ignores later epochs of that generation, except their appends. It reopens on a later epoch or a return of leases. The primary stops and returns its leases if rejections leave it no quorum, or an append deposes it | `AnswerSealWhileClosed`, `CloseForEarlierEpoch`, `IgnoreAppendsWhileClosed`, `NeverAbandonClosing`, `KeepLeasesWhenDeposed` |
| 33 | Once a commit quorum has closed, the primary moves to the next generation without returning leases, and then writes its record | `AdvanceWithoutQuorum`, `CloseOldMembersOnly`, `ReturnLeasesOnAdvance`, `RewriteWithNextEpoch` |
| 34 | That write is valid under one identity. Another identity needs another generation | `RewriteUnderAnyIdentity` |
| 35 | If the primary has claimed a stop, the new record contains it. A stored end may be written again at any time | `RewriteWithoutEnd` |
| 36 | The bound: the identity must be replaced before the first claim after a rollback | `ClaimOnStaleRecord` |

## What the models changed

Rules 1 to 12 held as designed, and the port has exactly the state counts of the C++ model for all eight bounds that it asserts.
P is the first primary below, and A to C are the other replicas.

**Drift and membership do not compose by themselves (rule 37).** A damaged P appends a digest entry with the verifier A, and removes A, which is slow.
P crashes. Nobody is left to void the entry or to reproduce it, so one faulty host has lost the match. I foresaw that, and the first two conditions. The search added the third:
A takes over, voids the entry on the report of P, and removes P before B holds the void. The crash of A then leaves B bound by it.

**Voids belong in the start entry (rule 38).** I first made each void a later entry. With three epochs, P appends an entry that A confirms and nobody releases. A damaged B takes over without it,
and overwrites A in an undecided vote. P takes over again, replicates its old entry, and crashes before it has voided it.

**Rule 20 protected too little.** It covered a process that had confirmed or released a step. The follower on which rule 37 relies may have done neither, so the rule now looks at
the log of the process, and needs no flag.

**Then it protected too little again,** which only four members and three epochs show. A confirms an entry of P. P takes over, and voids it on its own report. A receives that log and is overwritten.
B and C, which never received the void, take over with the entry. If P crashes now, nobody can void or reproduce it. So a verifier keeps its result until the void is committed.

**One condition changed its status twice:** that a primary is copied only after it has reproduced its binding entries. The bounds of CI found no violation without it, so I called it needless. The larger bounds found one, so I restored it.
That trace also overwrote a verifier early, and with the extended rule 20 the larger bounds pass without the condition. The model omits it. Production keeps it, since it costs nothing and a bounded search has been wrong about it once.

**Three rules came from reading the production code,** which does in several steps what the models did in one. Each was added to a model, and failed there.

- Rule 39. The winner appends before the old leases have expired. If A shrinks the members to A and B meanwhile, B can take over alone, and waits only for its own grant.
- Rule 38, for each epoch. A replica reported only its latest confirmation. A repaired P that has confirmed in epoch 1 can then no longer void its entry of epoch 0, which a third primary adopts again.
- Rule 40. The log is a byte stream, so a follower can receive the adopted entries without the start entry. It has then dropped entries of a later epoch for those of an earlier one. No released entry is lost, but the dropped
  epoch can win the next takeover, and discard one more process. My first fix, to run no record before the start entry, still failed: the follower had also dropped the void of a digest entry.

**A majority must yield to a binding entry (rule 22).** A damaged P wins an undecided vote, is copied to A, and dies after A has confirmed. Only A can continue, and the intact B and C outvote it for ever.

**My first rule for generations deadlocked twice (rule 32).** It said that a closed replica refuses the seals of its generation for ever.

1. Found while writing the model, and kept as `NeverAbandonClosing`: the claim of A is stored, and the reply is late. B has read the new epoch, so it rejects P. The arbiter loses its data, and A closes for P. Among three members, P now lacks
   a quorum and A cannot seal, although all are alive. So closing became a grant without expiry, which the return of leases ends.
2. Found by the search: P is deposed by an append while it closes, and so never abandons. A closed claimant of a still later epoch stays closed.

**Generations need no clock.** The design asked for fresh leases. The acknowledgements of the request to close prove all that is needed, so the model has no lease there.

**A rollback that nobody has reported can fork a match, and no protocol prevents it (rule 36).** P and C are cut off. A and B take over, and remove them. The arbiter rolls back, and P claims the members P and C.
To P this is the death of A and B, which P6 obliges it to survive. The seal is no defence either, since two removed members of four are a seal quorum. Witness keys close the window at the first request of an agent that lost a write.
A second rollback can undo the new identity, and opens the window again. For the same reason, an unchanged identity does not prove that a missing record was removed; that needs a stored trace of the removal (reasoned, not modelled).

**An active primary survives alone (rule 30).** Rule 11 needs no quorum of the old members, so it survives three deaths of four. Raft's joint consensus, which needs both, stalls after two (`RequireOldQuorumForChange`).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Search engine | stateright, as for the two-member model. About 0.1 to 1 million states a second on four threads, depending on the load | A port of the C++ search, which stores exact states. stateright stores 64-bit fingerprints, and the equal counts show that none collided there |
| Progress | In each state, for each set of crashes, a nested search over the actions for which the protocol gives a replica a reason. One takeover and one change must suffice | stateright's `eventually`, which misses violations at joins and cycles. A predicate on the logs alone, which is kept for P6 but saw none of the stalls above |
| Hand-over | An ordinary takeover, so it has no state of its own | Stopping the primary before the claim, which freezes the match in an outage of the arbiter |
| Stop of a frozen match | By the active primary, after a takeover if necessary | By any member (`StopWithoutTakeover`): its log can lack released steps |
| One model or several | Log, ends and generations share one. Execution has its own, with a takeover as one action | One for all. Execution alone already has tens of millions of states |

## State counts

None of these searches found a violation. They are the ignored tests, which took about 40 minutes on four threads of a heavily loaded machine, within 24 GB.
The tests of CI take 10 to 30 s there, and their largest search has 1.2 million states. Each test prints its counts with `--nocapture`.

Bounds are replicas / initial members / epochs / entries / changes of members.

| `replication` | Bounds and states |
|---|---|
| Rules 1 to 12, equal to the C++ model | 5/4/2/2/2: 5,380,630. 5/3/3/1/1: 5,741,733. 5/2/3/1/1: 2,992,763. 4/4/3/2/2: 9,605,932. 4/4/4/1/1: 7,790,300. 5/4/3/1/2: 52,740,051 |
| Lease returns and ends | 4/4/3/2/1: 37,926,488. 4/3/3/1/1: 6,266,117. 4/4/4/1/0: 24,413,518 |
| Lease returns, and appends during the lease wait | 4/4/3/1/2: 6,638,791. 4/4/4/0/1: 6,515,191. With a data loss, 4/4/3/0/1: 848,888 |
| One data loss | 4/4/3/1/1: 4,754,522. 4/2/3/1/1: 5,034,565. 4/4/2/1/2: 344,241. 4/4/4/1/0: 20,260,655. With lease returns and ends, 4/4/3/1/1: 68,637,048 |
| Two data losses | 4/4/4/0/0: 2,487,943. 3/3/4/1/1: 9,866,860 |
| Progress | 4/4/3/1/1: 292,657. 5/4/2/1/1: 65,728. With lease returns and ends, 3/2/3/1/1: 342,112 |
| Progress with data losses | One, 4/4/3/0/1: 249,145. One, 4/4/4/0/0: 968,762. Two, 3/3/4/0/1: 871,089. One, with lease returns and ends, 3/3/3/1/1: 2,608,300 |

| `execution`; entries are digest entries | Bounds and states |
|---|---|
| One drift | 4/4/2/2/1: 23,911,835. 4/3/2/2/1: 26,047,274. 4/2/2/1/2: 11,226,781. 3/3/3/2/1: 18,047,102. 4/4/3/1/0: 19,094,907 |
| One drift, no undecided vote | 4/4/3/2/0: 58,206,340 |
| Two drifts | 4/4/2/2/0: 7,600,307. 4/4/2/1/1: 7,507,623 |
| Progress, one drift | 4/4/2/1/1: 2,977,003. 4/3/2/1/1: 4,707,161. 3/3/3/1/1: 3,587,519. 3/2/2/2/2: 783,918 |

The other models run whole in CI: `clocks` has 156,094 states, `players` 41,593, `data_loss` 1,197,262, `vote` 354, `forced_stop` up to 237,628 and `files` up to 706,320.

The execution model found a further defect at nearly each increase of its bounds. Four members and three epochs were not searched together with a change of members,
or with both two digest entries and undecided votes. That is where I would look next.

## Not modelled

- More than one step in the execution model, and damage to memory that no digest shows. A certified snapshot stands for the comparison of whole states.
- Execution together with ends or generations. The execution model only checks that the released digest binds each later primary, on which rule 28 relies.
- That a real scheduler takes the actions which the nested search finds, and how long they take.
- A rollback after which no agent remembers a lost write, as when all of them restart.
- The operator's recovery of a match with a stale record and no primary, and what becomes of pools, allocations and revoked tokens.
- The exports of an exit. A copy counts as certified once its program has ended, so it can then confirm the files of its source.
- Results on disks, and the transport of updates to players.
