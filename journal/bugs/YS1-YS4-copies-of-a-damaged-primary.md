# YS1 to YS4: a copy of a damaged primary became its backup

**Found by** an independent test of the second spare and the drift vote, run by a model. One bit of the primary was flipped, which the digests of a match of 96 MiB reach within 85 s.

| Id | Further faults | Result |
|---|---|---|
| YS1 | The agent of a spare restarted, and later the backup paused | The new copy became the backup. The members agreed, so both intact spares were overwritten |
| YS2 | The same, with a pause of the primary | The former primary and its copy outvoted the intact new primary |

**Cause.** Only a planned move compared the members before it used a new copy. A failover cannot wait for that.

**Fix.** While an older spare could vote, every copy starts a comparison at once. That outvotes a damaged primary.

**Test.** `damaged_primary_is_outvoted_before_a_later_failover_names_its_new_copy`. On a real cluster the primary is now replaced before the pause of the case, and the case stops there.

**Cost.** One pass of digests over the memory, on every replica, for each such copy.

## YS3: the repair itself makes the copy

The rack of the backup and of both spares paused for 2 s. All three returned intact, and were overwritten.

**Cause.** Equal members counted as proof, although one was a later copy of the other.

**Fix.** While two replicas are older than the backup, a comparison also needs the digest of one of them. If two of them agree on other memory, one becomes the backup, and the other confirms it in a vote.
The simulator then showed that a returning spare was given up if it answered a delayed message of the previous epoch. That answer now counts only if it names a later epoch.

**Tests.** `two_older_replicas_outvote_a_damaged_primary_and_the_copy_that_is_its_backup`, `two_former_members_outvote_a_damaged_primary_and_its_copy`.

**Cost.** After the loss of two older replicas, a planned move to a new copy waits up to 15 s for them. A primary tracks five spares, not four.

## Open

One older replica cannot outvote two equal members, since it may be the damaged one. Such cases are [NC1](NC1-fault-of-the-primary.md). So is YS4, in which a partitioned primary has run further steps:
it cannot undo them to follow the log of its damaged successor, so it cannot vote. YS2 remains for a takeover during the comparison, since a backup does not know the age of the spares.
