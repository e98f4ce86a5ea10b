# DR1 and BQ4: the learner of a drifting match never became a member

**Found by** independent tests, run by models.

**Symptom.** A match that drifted every 1.3 s did not regain a lost member. `match migrate --to` a free host failed after 60 s for one that drifted in every fifth tick.

**Cause.** The next drift outvoted the learner before a pass of memory digests had certified it. Each drift renewed the delay of 8 s before a background repair, and each urgent repair preferred a member.

**Fix.** An outvoted learner gets the urgent repair if the record has a vacancy for it, or a member has named its host. That copy is certified at once, since players wait, and the learner becomes a member.
It takes turns with the members, and gets no turn while the arbiter is silent, because it verifies only after a claim.

A delay that drifts do not renew was rejected. The learner would drift before its certification again, so the match would only make more copies.

**Cost.** One freeze of such a match includes a claim. The new member stores the log, and like the others has a usable process only after its next repair.

**Tests.** `frequent_drift.rs` in the simulator.
