# EV3: a match without a start revision always lost its name

**Found by** an independent test of [the fix of DR4](DR4-matches-ordered-by-wall-clocks.md), run by a model. That fix caused it.

**Symptom.** During an upgrade, an old host reused the name of a removed match. After a data loss, the removed match replaced the later one, and `match logs` printed its output.

**Cause.** An absent revision counted as the lowest. That was meant to protect the matches of a fleet from an unmarked state directory of another.

**Fix.** `created_at` decides if either match has no revision, as before that fix. It still proves no removal.

**Test.** `a_match_of_an_earlier_release_has_a_priority_but_no_proven_order`.
