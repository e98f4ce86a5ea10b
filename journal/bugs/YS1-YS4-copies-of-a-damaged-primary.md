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

**Open.** A failover during that pass can still name the copy. It is the open case of [WV4](WV4-former-backup-as-a-voter.md), as these two are:

- YS3. The rack of the backup and of both spares pauses, so the repair itself makes the copy.
- YS4. A partitioned primary has run further steps. It cannot undo them to follow the log of its damaged successor, so it cannot vote.
