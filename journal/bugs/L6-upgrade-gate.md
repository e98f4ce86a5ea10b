# L6: an upgrade loses a match while `/readyz` succeeds

**Found by** an independent test of the operator's tools, run by a model. Hosts of 5 GiB ran matches of 3 GiB, and the third restart lost one.

**Cause.** The gate compared sums of memory, although no single host had room for a member. It also ignored a match that had already lost a member.

**Fix.** The gate reads the match records while hosts of another release run. It stays closed while one of their matches has a single member. Each member must also find a host whatever the other replicas of its rack take first.
An optimal packing was rejected, since the old agents choose their hosts at random.

An agent of release 0.1.0 that is restarted before `/readyz` succeeds still exits after its `drain_timeout`. No later release can change that program.

**Test.** `needs_one_host_with_room_for_each_member`, `waits_for_a_match_of_another_release_that_has_one_member`.

**Cost.** While the gate is closed, a check lists all matches. It counts no spare as room, so it may stop the upgrade of a nearly full fleet early.
