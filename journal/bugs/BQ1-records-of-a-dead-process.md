# BQ1: the records of a dead process discarded the last live one

**Found by** an independent test of the fix of CR13, run by a model.

**Symptom.** Two members were partitioned, and each had taken over once. The process of the later primary died, the partition healed, and the match was lost.
The window was about 0.5 s, until the other member claimed again. The delay for rivals had made it 1.5 s and more.

**Cause.** Only a primary that can continue appends a record, but one that has lost its process since still delivered it. A claimant likewise adopted such a log.

**Fix.** A primary without a process sends no log to a member whose process has run steps after their common prefix. It hands over to that member if no other can succeed.
A claimant with a process treats the log of a later epoch as unavailable if its holder has none. Any seal quorum has all released entries, so safety does not depend on either rule.

A shorter delay was rejected, since it would only narrow the window.

**What remains.** Records that are in flight when the process dies, and a claimant of four members that needs the holder for its seal quorum.

**Test.** `a_primary_whose_process_fails_in_a_partition_does_not_discard_the_process_of_its_rival`.
