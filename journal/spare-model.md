# The spare in the model check

## Problem

A spare that replays the log runs records before any claim names it, and cannot undo them. Both members feed it, both may ask it to
confirm a seal, and a deposed member returns as a spare under its old identifier. The model had only a candidate with one seeder, so it
said nothing about any of this. I extended it before the protocol changed.

## The model

The spare replaced the candidate, and all 13 earlier mutations still fail. A step is now a record, named by its writer, and a flag for
drift in the replica that ran it. The hash chain compares writers, and the output digest compares only the flags. So two different records
always have equal outputs, which is the worst case. An acknowledgement carries only the output digest.

Leases and logs are checked separately, since each only restricts the other. I did not run them together.

| Bounds | States |
|---|---|
| 2 steps, 3 epochs, 4 replicas, no leases | 6,031,141 |
| No steps, 3 epochs, 4 replicas, leases | 255,286 |
| The same with 4 epochs; run once, not in CI | 4,435,106 |

All 20 tests take 12 s and 56 s of CPU on a shared machine. With 2 steps in the searches for counterexamples and the third row they took 25 s
and over 200 s of CPU. One step suffices for every counterexample.

## The rules, and what fails without each

| Rule | Mutation | Counterexample |
|---|---|---|
| 1. Until the record names it, a spare takes only records that the backup has acknowledged | `UnacknowledgedRecords` | It confirms for the backup, then runs the primary's next step. The backup wins, and commits its takeover step against that other step |
| 2. A spare that has confirmed stays until it learns of a later epoch | `CandidateTimeout`, `DiscardOnCurrentRecord`, `DismissalAfterConfirmation` | The claim names a spare that is gone, and the winner crashes |
| 3. It confirms by output digest | `ConfirmationByStepNumber` | After drift the new backup holds another state than the released one |
| 4. A deposed member rejoins only if its records are a prefix of the committed log | `RejoinByOutputDigest` | The old primary's last step passes for the takeover step |

## Two rules that the design lacked

The first description of the protocol checked the hash chain only when a spare takes records. Both gaps are cases in which it needs none.

| Rule | Mutation | Counterexample |
|---|---|---|
| 5. A confirmation requires that all records of the spare, also those after the sealed step, are a prefix of the member's log | `ConfirmationWithForeignRecords` | The spare is a snapshot of the primary's uncommitted step 1. The backup seals at 0 and runs its takeover step. The spare confirms step 0, is named, and acknowledges step 1 with an equal digest |
| 6. A spare adopts the epoch of each member that it serves, and refuses members of earlier epochs | `RecordsFromEarlierEpoch` | The primary seals at 0 and replaces a backup that had acknowledged step 1. In the next epoch a spare confirms step 0 for a takeover, and then gets step 1 from the old backup |

Mixing the hash chain into the output digest should also stop both commits, but would find the fault only after the claim, when it costs a
snapshot in the foreground. I did not model it.

The model has no hosts. It lets a member create a new spare while one that has confirmed for the other member stays. A cluster of three hosts
therefore needs room for both on one host.

No read precedes the claim in the model. That read protects a healthy match from an unreachable arbiter, and is not needed for safety.

## Rejected alternatives

Neither is a variant of this model. The verdicts come from the design's earlier model and from the argument given here.

| Alternative | Gain | Why not |
|---|---|---|
| The spare only stores the log, and acknowledges on receipt while it catches up | No third execution in normal play | Output is released from a state that only the primary has computed. If the new backup drifts while it catches up and the primary crashes, the match is lost. A false verdict suffices to get there, so that is one crash. `ConfirmationByStepNumber` shows the same loss of released state |
| Commit on whichever of two followers answers first | A slow follower delays no output | Neither follower is then known to hold all released state. Every takeover must hear from both, so one paused follower blocks it, and such pauses are constant |
