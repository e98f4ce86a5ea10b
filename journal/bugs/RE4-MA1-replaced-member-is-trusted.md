# RE4, MA1: only a live replica reported a running match

**Found by** independent tests of restores, run by models.

**How it showed.** `accept-records` resumed a primary that had been replaced, and its players received 100 ticks again. A match that began after the snapshot and died with etcd was never listed.

**Cause.** Only an end was stored on disk, so the members of the later epoch knew nothing after a restart. Any offer counted, whatever its host had missed.

**Fix.** Each member saves its record, and its host offers that. With two unreported hosts, [only a member that had the arbiter until its failure](../arbiter-recovery.md#acceptance) continues without an explicit choice.

**Cost.** Three syncs on each member for each change of the members, off the path of a failover. `accept-records` can now fail, and leave a match unverified.

**Tests.** `beside_two_dead_hosts_a_match_continues_only_by_the_choice_of_an_operator`, `ended_matches_return_when_all_agents_restart_with_a_rolled_back_arbiter`.
