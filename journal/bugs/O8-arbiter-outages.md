# A running gateway was reported missing after an outage of the built-in arbiter

**Found by** an independent test of the arbiter, run by a model.

**Cause.** Records expired by the wall clock while nobody could renew them.

**Fix.** After a start, or 3 s without a committed transaction, no record expires for 10 s. etcd does the same after an election.

**Test.** `expires_no_record_during_an_outage`.

**Cost.** The liveness record of a dead agent lasts up to 10 s beyond an outage.
