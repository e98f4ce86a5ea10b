# BR4: `match logs` of a match on old hosts never returns

**Found by** an independent test of a rolling upgrade from `2517e9da`, run by a model.

**Symptom.** While two hosts of the fleet were down, `match logs` through an upgraded agent followed the output without end, or failed after 10 s if the match was quiet.

**Cause.** That release does not say whether its member is the primary, so the length needed an answer from all hosts but one. And each new byte ended the wait for a length, which then began again.

**Fix.** The member on the recorded primary agent of that release counts as the primary. `match logs` follows output without a length for 10 s, and `match recording` for four requests of 10 s; both then exit with 1.

**Rejected.** A bound in the agent alone: it keeps no state between the requests of a download.

**Test.** `new_output_does_not_extend_the_wait_for_a_length`. The first cause needs a build of that release, and was checked with one.
