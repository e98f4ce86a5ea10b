# WS7: the start of a match that keeps drifting does not return

**Found by** an independent test of spares, run by a model.

**Symptom.** Of ten starts of a program whose output drifts in every tick, three to ten had no result after 40 s, although the matches were protected.

**Cause.** A start waits for a ready spare, and such a match never has one. The only limit counted from the start of the epoch, which each repair resets.

**Fix.** A start waits for at most 10 s after the first repair, whatever its cause.

**Test.** `starts_of_matches_that_drift_in_every_tick_return`.
