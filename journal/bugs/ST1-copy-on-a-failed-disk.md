# ST1: the copy on a disk that fails under a running agent is never replaced

**Found by** an independent test of stored data, run by a model.

**Symptom.** The disks of all holders but one failed while their agents ran. A minute later the last holder died, and the results were gone although healthy hosts had room.

**Cause.** Only a failed read or write of a copy requested a run, and nobody touches an ended match. The other holders watched only for deaths and restarts.

**Fix.** [The schedule](../results-repairs.md) counts no copy on a host that has been unusable for 15 s, and neither does a repair. A scrub reads all copies back periodically, and when a disk fault begins or ends.

**Cost.** Each host reads its results four times in a retention time, at up to 16 MiB/s.

**Test.** `a_third_host_takes_the_copy_of_a_holder_that_stays_unusable`, `the_copy_on_an_unusable_host_is_replaced`, `a_scrub_repairs_damage_that_nobody_reads`.
