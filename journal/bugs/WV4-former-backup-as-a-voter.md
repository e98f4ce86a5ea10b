# WV4: a damaged primary wins after a pause of the host of its backup

**Found by** an independent test of the drift vote, run by a model. A page of the primary was zeroed, and the host of the backup paused for 5 s. The damage was released 48 s later.

**Cause.** The spare became the backup, and a copy of the primary became the spare. The primary then trimmed its log, and refused the offer of the intact former backup. The copy outvoted the new backup.
A spare that an epoch inherited also counted as a copy from the start of the match, whatever its age.

**Fix.** An inherited spare keeps the step of its snapshot. While every available spare is newer than the last comparison of the members, the primary accepts a returning replica that can follow its log.
It retains that log for up to 15 s after the loss of a member. The rules of [TC1](TC1-timeouts-of-the-drift-vote.md) then keep that replica until an urgent comparison has ended.

**Open.** A vote does not wait for a former member. The primary still wins if a digest covers the damage before that member returns, or if it returns after 15 s or on a draining host.
Before a copy is available, a member that returns in the rack of a current one can still be refused for a host in a third rack. These are cases of [NC1](NC1-fault-of-the-primary.md), in which the older replicas count as lost.

**Cost.** Up to 15 s of log after a failover, within the existing bound on its size, and one pass of digests when the member returns.

**Test.** `copy_of_a_damaged_primary_does_not_outvote_the_former_backup_that_has_returned`.
