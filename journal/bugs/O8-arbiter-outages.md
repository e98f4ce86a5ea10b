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

## Elections kept the liveness record of a dead host

**Cause.** Each new etcd leader restarts all leases, so `lost` needed 10 s without an election.

**Fix.** The client omits a record with a lease that is older than one of its own renewals, if that renewal is 10 s old and four more have succeeded.
Age alone was rejected: a live host cannot renew during an outage of etcd either. A filter in the agent was rejected, since it cannot see which records have a lease, and gateways have the same fault.
A revision that decreases, as after a restore of etcd, resets the rule.

**Test.** `expires_a_record_whose_lease_is_restarted`, `needs_the_time_to_live_and_renewals_after_an_outage`, `expires_nothing_after_a_restore_to_an_earlier_revision`.

**Cost.** None without elections. With them, a record lasts 12 to 18 s, and longer for an agent that has just started.
