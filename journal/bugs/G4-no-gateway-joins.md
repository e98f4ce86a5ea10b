# No gateway joined a match

An independent test of outbound connections, run by a model, found three triggers.

| Trigger | Cause | Fix |
|---|---|---|
| Steps of 1 s | The gateway abandoned a join after 1 s, but its commit needs a step | Only an unanswered join ends after 1 s |
| An outage of the arbiter after a takeover | A host read the gateways only when it needed one | It reads them every 10 s while it has any replica with destinations |
| The primary is cut off from the gateways | Only players could cause a takeover | The backup takes over once it has seen unanswered joins for 15 s |

A takeover at the silence of a joined gateway was rejected, since one bad gateway would then move all its matches.

**Test.** `a_standby_reports_a_primary_that_answers_no_join_of_a_gateway`.

**Cost.** One read of the arbiter in 10 s for each such host. If no agent can reach any gateway while the gateways reach the backup, the match fails over every 15 s.
