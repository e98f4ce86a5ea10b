# F1: a failover waits for a spare that is far behind

**Found by** two independent tests, run by models. A match of 16 MiB froze for up to 8 s, although a snapshot took 0.3 s.

**Cause.** No snapshot was sent while any replaying spare answered.

**Fix.** The survivor sums the times of the steps that the spare has not run. If that exceeds the estimated time of a snapshot, or 1.5 s, it sends one to a further host, and names whichever replica is ready first.
Without a further host the snapshot replaces the spare, but only if the estimate is shorter. The estimate takes the size from the memory digests, and presumes 1 Gbit/s.

**Test.** `failover_sends_a_snapshot_if_the_spare_needs_longer_for_its_backlog`.

**Cost.** On a slower link and with three hosts, the snapshot can take longer than the backlog would have. A spare that lags is still listed as ready.
