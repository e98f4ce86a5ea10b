# BA4: no drain and no exit while a recovery waits

**Found by** an independent test of the recovery on stored facts, run by a model.

**Symptom.** While two hosts had not reported, `host drain` failed on all others, and their agents did not exit on SIGTERM.

**Cause.** The drain found the matches of its results in a listing, which a recovery refuses.

**Fix.** During a recovery, a host that has written its report reads the record of each copy by name and id. That answer is final for a running, an ended and a removed match. Any other copy still fails the drain.

**Rejected.** Leaving hosts out of the roster that have exited cleanly: it needs a new field in the host record, and does not help beside two hosts that have crashed. Listings and starts still wait for such hosts until they are removed.

**Cost.** One read for each copy, only during a recovery.

**Test.** `a_host_hands_over_its_results_while_the_recovery_waits_for_two_others`.
