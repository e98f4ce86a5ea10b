# NC5: a drain moves members to a cordoned or unusable host

**Found by** an independent test of replication, run by a model.

**Cause.** A migration took the host of the spare without asking placement.

**Fix.** Placement must accept that host: it is usable, not cordoned, and below `replica_capacity`. Otherwise the spare is the last resort, after any host in another rack.

**Test.** `spare_on_a_cordoned_or_unusable_host_is_not_promoted`.

**Cost.** Such a migration copies the match.
