# BE1: a relay could not find a match while the arbiter was down

**Found by** an independent test of relays, run by a model. With 20 hosts and a paused arbiter, 9 of 42 pairs of a match and a relay got no answer, so clients of a dead relay stayed frozen.

**Cause.** The tokens of all routes list the same 8 random hosts. Without the arbiter only the hosts of a match know it, and a relay learns a route only from its own sessions.

**Fix.** A join that has no route after 400 ms, or has heard of an outage, is also sent to all hosts that the relay knows: an eighth of them in each round, and at most 64. Only the primary answers.

**Rejected.** The members in each token would need a read of every match record for each table, and would be outdated by a later failover. A periodic locate request for each route loads the arbiter all the time.

**Cost.** While a relay has no route for a match, each waiting session sends up to 320 more joins a second for 15 s, and then 64.

**Test.** `a_join_without_a_route_reaches_every_fallback_agent_within_two_seconds`.
