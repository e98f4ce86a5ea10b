# QP2: a failover discards an intact replaying spare

**Found by** an independent test of placement and votes, run by a model. The primary crashed after a step of 1 s, and a spare 0.5 s later. The freeze was 8.8 s for 48 MiB at 50 Mbit/s.

**Cause.** The fix of [WS6](WS6-two-lagging-spares.md) replaced the other spare by a whole snapshot, and assumed 100 MiB/s for that.

**Fix.** It does so only for a match of up to 8 MiB, or a backlog of over 2.7 s, whose replay would endanger P5 too.

**Test.** `large_match_keeps_both_spares_that_run_a_slow_tick`.

**Cost.** A larger match waits for the replay, up to 2.7 s, even on a fast link.
