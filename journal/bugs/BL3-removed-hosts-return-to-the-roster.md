# BL3: removed hosts block a later recovery

**Found by** an independent test of the fix of BA1, run by a model.

**Symptom.** Two hosts were removed after a restore of shard 0. A later restore of shard 1, and of shard 0 after it, never ended. The error named the pointers of shard 1, and not the hosts.

**Cause.** Each recovery inherited the whole roster of the latest one of shard 0. The tombstones excused those hosts only until shard 0 lost data again.
An agent also keeps a removed host in its own list until its next complete listing, which takes 8 s or more. That probably explains the one failure of the code before BA1, whose script waited for 7 s.

**Fix.** The roster of an added shard omits the hosts that have a tombstone and no record, from either source. The error of shard 0 includes the cause of the shard for which it waits.

**Rejected.** Deleting the name from the stored roster at the removal: acceptance must count a host that is removed during a recovery. Trusting a tombstone from before the loss: the host may have registered again among the lost writes.

**Cost.** Up to four listings of shard 0 by each agent in a recovery. A host that is removed just before shard 0 itself loses data must still be removed again, and the error names it.

**Test.** `the_roster_that_a_later_recovery_inherits_lacks_the_hosts_that_were_removed`.
