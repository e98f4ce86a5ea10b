# YV2: a stalled download blocked the copies of a healthy leader for 10 s

**Found by** an independent test of stalls, run by a model. A host that dropped long packets started a copy, and the match then froze for 8 to 16 s.

**Cause.** A host has one acquisition for each hash. The copy of the healthy leader joined the stalled download, and was refused after 250 ms, until that download timed out.

**Fix.** If the stalled acquisition has another source, the copy removes the acquisitions of that source from the table, and starts its own.

A tree also waited up to 10 s for a part that the stalled download of other files held. An acquisition therefore names the source for which it waits, and the same rule applies to that source.
The test of this is `a_tree_does_not_wait_for_the_stalled_download_of_a_shared_part`.

**Cost.** Content can be downloaded twice. With a hung disk, such a copy is refused after 500 ms, not 250 ms.

**Test.** `a_stalled_download_does_not_fail_that_from_another_host`.

## The same fault on all three followers

That fix left a freeze of 5.0 s. With those below it was 2.3 to 2.4 s in six runs of the tester's script.

| Cause | Fix |
|---|---|
| A spare gets only committed records, so each became the backup before its fault showed. Each then got 1.2 s more to take over, and could not reach the arbiter | The third backup that lacks the same records does not get that time |
| A replaced backup returned as the first spare, and was named again | It ranks last while those records are uncommitted. From the second such backup on, their hosts are excluded for 5 s |
| A replaced backup that could not read the record kept copying to healthy hosts, where its stalled downloads delayed the repair | After a refusal for its epoch, a member copies only once the arbiter has confirmed that epoch |

The first fix and the exclusion alone gave 3.4 to 4.6 s.

**Still possible.** The last repair is a whole copy, so a large match exceeds 3 s as in K3.

**Cost.** If the link of the primary is at fault and the second backup cannot take over, two healthy hosts are excluded, and the takeover can need a copy.

**Tests.** `repair_passes_over_followers_that_all_drop_long_messages` and `replaced_backup_without_the_arbiter_makes_no_copy_after_a_refusal_for_its_epoch`.
