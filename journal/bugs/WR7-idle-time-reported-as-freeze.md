# WR7: the history counts the idle time before a crash as a freeze

**Found by** an independent test of the runtime, run by a model. A match ran no step for 12 s and resumed 0.3 s after a crash, and its history reported a freeze of 12.0 s.

**Cause.** The freeze began at the latest commit, however old. Migrations had the same error.

**Fix.** It begins at the earliest of the last message of a lost member, the seal of the other member and the start of the oldest uncommitted step. If the latest commit is at most 250 ms before that,
it still begins at that commit, so the figures of a ticking match are unchanged.

**Tests.** `reported_freeze_omits_the_idle_time_before_a_fault` and `reported_freeze_of_a_ticking_match_is_within_100_ms_of_the_gap_of_its_players`.
