# TC2: a failover discards its spare for a slower snapshot

**Found by** an independent test of the core, run by a model. With three hosts and 100 Mbit/s, a match froze for 4.3 s although its spare was 1.5 s behind.

**Cause.** The fix of F1 presumes 1 Gbit/s, and without a further host the snapshot replaces the spare.

**Fix.** A spare with a backlog of at most 2.7 s is never replaced. A snapshot beside it on the same host was rejected, since it needs the memory twice.

**Test.** `failover_on_a_slow_link_keeps_a_spare_that_can_catch_up_within_3_s`.

**Cost.** With three hosts and a fast link, such a failover takes as long as the backlog.
