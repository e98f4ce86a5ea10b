# ZH3: the candidate of a dead primary kept the memory that the takeover needed

**Found by** an independent test of the core, run by a model. On three hosts, the match never resumed.

**Cause.** The candidate had steps that the backup lacked, so the backup needed a new process beside it. A candidate leaves only at a later epoch, since a claim that names it may still arrive.

**Fix.** A repair may exceed `memory_capacity` beside one candidate of its match, as it already could beside a member.

**Test.** `a_takeover_needs_no_capacity_beside_the_candidate_of_the_dead_primary`.

**Cost.** The host holds one more process until the claim, if the machine has twice its memory available.
