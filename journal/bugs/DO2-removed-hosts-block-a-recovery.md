# DO2: hosts that were removed just before a backup blocked the recovery

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Two hosts were removed, and etcd was backed up and restored 1 s later. Listings, starts and `/readyz` waited for those hosts without limit.

**Cause.** An agent keeps a removed host until its next complete listing, and added it to the roster. A tombstone from before the loss excused nothing, since the host may have registered again among the lost writes.

**Fix.** The tombstone has the revision before the removal, and an agent remembers the revision of each host record. It omits a host unless it has read a later record, or knows another agent of that name.

**Rejected.** Reading tombstones with each poll of the hosts: it doubles those requests, and only shortens the window. Keeping each host that is heard: an agent that was paused still
hears dead ones, and a running host joins the roster itself.

**What remains.** If the loss takes the removal too, an agent that has not listed the hosts since still adds the host. So does one that knows the host only from heartbeats, because it was paused or cut off
right after that host joined. A second `host remove` ends that wait.

**Test.** `a_recovery_does_not_wait_for_hosts_that_were_removed_just_before_the_backup`. Its first version paused an agent before its first poll of the hosts, and so met the second remainder in 7 of 20 runs.
