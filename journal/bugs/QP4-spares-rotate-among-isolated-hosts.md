# QP4: spares were copied from one isolated host to the next every 5 s

**Found by** an independent test of placement, run by a model.

**Cause.** Placement offers hosts that have lost a shard if they are most of the cell, and `demote_isolated_spare` accepted any offer.

**Fix.** The spare stays unless the offered host reaches the shard of the match.

**Test.** `isolated_spare_is_not_copied_to_another_isolated_host`.

**Cost.** None. Hosts that lose or regain a shard together are detected at different times, which allows one copy each time. Placement does not know the shard of a request, so in such a cell a spare can stay, or need several copies, although one host reaches the shard.
