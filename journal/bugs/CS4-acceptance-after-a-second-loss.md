# CS4: `accept-records` continued a stale match after a second data loss

**Found by** an independent test of [the fix of RE4](RE4-acceptance-without-proof.md).

**Symptom.** A member is cut off, and the match goes on with two other hosts. etcd is emptied, and both die. `accept-records` marks the match `(cut off)` and removes them.
etcd is emptied again, and `accept-records` without options continues the match, which goes back about 120 ticks. If the second loss came 1 s later, the mark changed to `(connected)`.

**Cause.** The evidence described only the latest lost content. The removed hosts had left its roster and their tombstones were lost, so only one host seemed able to have forgotten a later record.
The answer times of the stale member were also those of that content, in which its record had never been verified.

**Fix.** A report names the revision with which the lost content began, if that followed a loss too. The report of a member is no evidence for an offer that is not newer than that revision.
Such a match is uncertain and marked `(cut off)`, after any number of losses. A record that was written between the losses is judged as before.

**Rejected.**

- Keeping the answer times of the first loss: the reports of the other hosts and the removed hosts would have to survive too, in the memory of agents that may restart.
- Storing the verdict in the record: the second loss erases it, and it may come before any `accept-records`.

**Cost.** A match that is still unverified at a further loss needs `--if-uncertain continue` or `lose`, even if it was certain or `(connected)` before. The report has one more optional field.

**Test.** `after_a_second_loss_a_match_is_uncertain_unless_its_record_was_verified_in_between`.
