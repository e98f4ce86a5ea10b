# BR3: results stay unsaved after an unusable host goes down

**Found by** an independent test of [the schedule](../results-repairs.md), run by a model. That change had caused it.

**Symptom.** Of three hosts, one had a failed disk when a match ended, and died later. Two disks are enough from then on, but the results stayed unsaved for 10 minutes.

**Cause.** The schedule compared a match only with the healthy hosts. The size of the quorum depends on those that are up, healthy or not.

**Fix.** The schedule computes the largest possible quorum with the function that the reconciler uses, and an incomplete match is due while that is below the quorum of its latest run.
The same gap hid an awaited host that returns unusable, although it can be a source. That now causes one run.

**Test.** `unsaved_results_are_due_once_the_quorum_shrinks`, `an_awaited_host_that_returns_unusable_causes_one_run`.
