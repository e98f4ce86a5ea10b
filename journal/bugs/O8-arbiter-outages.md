# Wrong conclusions from outages of the arbiter

**Found by** an independent test of the arbiter, run by a model.

## A running gateway was reported missing after an outage of the built-in arbiter

**Cause.** Records expired by the wall clock while nobody could renew them.

**Fix.** After a start, or 3 s without a committed transaction, no record expires for 10 s. etcd does the same after an election.

**Test.** `expires_no_record_during_an_outage`.

**Cost.** The liveness record of a dead agent lasts up to 10 s beyond an outage.

## Agents did not return to the etcd leader

**Cause.** A follower that regains its leader fails reads with "leader changed". The client took that for the next term, and then ignored the reports of the real leader.

**Fix.** Such a term is only presumed, and a leader's report of the latest confirmed term refutes it.

**Test.** `returns_to_the_leader_after_a_presumed_election_that_did_not_happen`.

## Open: elections keep the liveness record of a dead host

Each new etcd leader restarts all leases, so `lost` needs 10 s without an election. Counting a record as expired once its revision is 10 s old was
rejected: a live host cannot renew during an outage of etcd either, so one agent that is cut off from it could end its matches.
