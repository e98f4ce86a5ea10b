# L4: a match stays in one rack after the other has returned

**Found by** an independent test of client histories, run by a model. After a pause of 3 s of the second rack, a match with `--primary-host` kept all three copies in the first, and was lost with it.

**Cause.** A primary separated its members only through a spare in another rack, and never replaced a ready spare. The rebalancer, the only other remedy, skips such matches.

**Fix.** A primary whose backup shares its rack accepts the offer of a replica in another rack, and asks placement for a host there about every 5 s. That request has its own purpose, which
returns no host in the same rack. An ordinary request was rejected, since each discarded answer would count as load on the chosen host.

**Test.** `members_are_separated_when_the_other_rack_returns`, and the simulator's `Recovery` check.

**Cost.** In a fleet of one rack, each match makes one futile placement request in 5 s.
