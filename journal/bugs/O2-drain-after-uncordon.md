# `host drain` reported a host with a primary as empty

Found by an independent test of the operator commands, run by a model.
After `host uncordon` and `host cordon`, a waiting drain ran on for a minute and then succeeded.

**Cause.** The drain returned no result and did not withdraw its moves. The handler tested the cordon, not the replicas.

**Fix.** An uncordon fails the drain at once and withdraws its moves. The handler succeeds only if the host is empty after the copy of its results.

**Test.** `an_uncordon_fails_a_drain_although_a_cordon_follows`.

**Cost.** None.
