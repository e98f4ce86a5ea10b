# WS6: a second spare takes the host that a repair needs for a snapshot

**Found by** an independent test of the second spare, run by a model. On four hosts, a primary dies just after a step of 2.3 to 10 s, which both spares still run. The freeze is 1.1 to 2.0 s,
and 0.17 s with `second_spares = false`.

**Cause.** A snapshot goes beside a spare that lags, but no further host exists. The repair waits for the replay, or replaces a spare whose process accepts no pages within its step.

**Attempt.** A repair replaced one of two lagging spares at once. The freeze was 1.5 s for a step of 2.4 s and 1.8 s for one of 5.9 s, against 2.0 s and 1.9 s for similar steps before, so the change was dropped.

**Fix.** That transfer now says that it does not rely on the pages, so the target ends the busy process and takes a whole snapshot. The other spare continues to replay, and the faster one is named.
The snapshot goes to a spare outside the rack of the survivor if there is one. A match with a single spare keeps its pages.

**Test.** `snapshot_replaces_one_of_two_spares_that_run_a_slow_tick`. In one run on a real cluster, the freeze after a step of over 2 s fell from 0.8 s to less than the harness records as a gap.

**Cost.** A whole copy in such a failover, as on five hosts. `IncomingTransfer` has a new field.
