# F7: on two full hosts, one drift freezes a match

**Found by** an independent test of replication, run by a model.

**Cause.** The only host for the new backup was that of the old one, which still counted against `replica_capacity`.

**Fix.** A backup that replaces a member on the same host needs no free slot there. [K17](K17-memory-for-a-repair.md) covers its memory.

**Test.** `backup_that_replaces_a_member_on_its_host_needs_no_free_slot`.

**Cost.** None.
