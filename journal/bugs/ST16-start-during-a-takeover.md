# ST16: a start waited 10 s if its match failed over

**Found by** [the run on 400 hosts](../full-fleet.md), where the p99 of a start was 11 s.

**Cause.** A start returns once the match has all its copies, or no host for a missing one. Only a primary knows that, and the request waits at the first one. As a follower it answered only at its timeout.

**Fix.** Each later primary tells its followers once when it has come that far. A first primary that is replaced answers at its removal, as before.

Counting the members of the record was rejected: a follower cannot tell whether a missing one has no host, as on a busy fleet that refuses fourth members.

**Cost.** One message to each follower after a takeover. If it is lost, the start still waits 10 s.

**Test.** `first_primary_learns_that_its_successor_has_all_copies` in the simulator.
