# UH3: signals and stops failed while only the primary's host had lost the arbiter

**Found by** an independent test that checked the histories of commands, run by a model. The match played, but `match signal` and `match stop` failed with `arbiter_unavailable` through every agent.

**Cause.** The host of the primary read the record again before it took a forwarded signal, and the first agent gave up on that error.

**Fix.** A host gives a forwarded signal to its primary by the id in the request, and reads the record only if it has none. The first agent tries the other member after such an error.

**Test.** `signals_and_stops_a_match_whose_primary_cannot_reach_the_arbiter`.

**Cost.** None. The backup records the exit, so such a stop takes up to 11 s.

## An exit stayed unrecorded

**Cause.** Only the primary recorded an exit, so the match was listed as `protected` until a stop or the return of the arbiter.

**Fix.** The backup records a committed exit 5 s after the latest time at which the primary would.

**Test.** `the_backup_records_an_exit_that_the_primary_cannot`.

**Cost.** Both members send a claim if an outage of the arbiter outlasts that time.
