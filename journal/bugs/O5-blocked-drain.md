# Matches that could not move blocked the drain of the others

Found by an independent test of the operator commands, run by a model.
Twelve matches without a target kept twelve movable ones on the host for minutes.

**Cause.** A move kept one of six slots until its timeout of 60 s.

**Fix.** A move keeps its slot only for as long as all later moves can still start within 15 s. Counting only moves with a target was rejected, since a move can wait for many other reasons.

**Test.** `moves_that_never_finish_do_not_delay_the_others_beyond_the_pacing_time`.

**Cost.** More than six slow moves can overlap.
