# ST10, CR15: after a power loss, a host no longer repairs recent results

**Found by** an independent test of stored data (ST10) and a code review (CR15), both by models.

**Symptom.** A holder lost power 5 s after an end, and returned with its copy. It did not replace those of the other holders when they died.

**Cause.** The file `name` was never synced, nor was the directory after the rename of `record`. A copy without a name was settled, and learning the name requested no run.

**Fix.** Each sync of the directory syncs the name first, and a write of the record syncs the directory. The name is read from the record, which has a hash, if there is one. The first order that shows a host the end of a match requests a run, which also covers a host that becomes a holder without fetching anything.

**Cost.** One further sync for each copy, and two for each write of its record.

**Test.** `reads_the_results_that_the_manifest_of_the_stored_record_names` covers the lost name. The syncs need a real power loss, as in `cases/storage/power_loss_stops_repairs.py`.
