# WS6: a second spare takes the host that a repair needs for a snapshot (open)

**Found by** an independent test of the second spare, run by a model. On four hosts, a primary dies just after a step of 2.3 to 10 s, which both spares still run. The freeze is 1.1 to 2.0 s,
and 0.17 s with `second_spares = false`.

**Cause.** A snapshot goes beside a spare that lags, but no further host exists. The repair waits for the replay, or replaces a spare whose process accepts no pages within its step.

**Attempt.** A repair replaced one of two lagging spares at once. The freeze was 1.5 s for a step of 2.4 s and 1.8 s for one of 5.9 s, against 2.0 s and 1.9 s for similar steps before, so the change was dropped.

**Not tried.** The target could end the busy process and take a whole snapshot. The transfer would have to say so, since a match that has no other spare must keep those pages on a slow link.

**Test.** `snapshot_replaces_one_of_two_spares_that_run_a_slow_tick` is expected to fail. `snapshot_goes_beside_a_spare_that_runs_a_slow_tick` is its control.
