# ST2: results that end while the other rack is away stay in one rack

**Found by** an independent test of stored data, run by a model.

**Symptom.** A match ended during an outage of one of two racks. That rack returned, the other failed 45 s later, and the results were gone.

**Cause.** The reconciler tried for a second rack once. The test for success counted only disks.

**Fix.** [The schedule](../results-repairs.md) compares the racks of the copies with those of the healthy hosts at each change. The same rule gives a match its third copy when a third host appears.

**Test.** `copies_in_one_rack_wait_without_a_run_until_another_rack_is_up`, `too_few_copies_are_completed_when_a_host_joins_or_ends_its_drain`.
