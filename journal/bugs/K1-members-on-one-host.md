# K1: both members, or the backup and the spare, on one host

**Found by** the project's own audit, which lost a match that had both members on one host. An independent test of replication, run by a model, found the remainder:
the only spare stayed on the host of the backup, while a third host was empty.

**Cause.** The last resort of a repair is the host of the member that it replaces. If that member recovered before the seal, the primary kept the replica as its spare.
Two paths filtered such a spare, and nothing guarded the seal or the claim.

**Fix.** A member forgets any spare on its own host before it evaluates a seal, and the claim checks the host names again. A primary whose members are not changing
dismisses a spare on the host of its backup, and no requested move targets the host of a member.

**Test.** `spare_does_not_stay_on_the_host_of_the_backup`, and the simulator's `Recovery` check. `backup_does_not_take_over_with_a_spare_on_its_own_host` covers the earlier filter, and passed before this fix.

**Cost.** None.
