# AL1: a player received a second history

**Found by** the model of the quorum, and on real hosts by an independent test, run by a model. The split itself **stays open**.

**Symptom.** After a claim on a stale record, or a wrong acceptance, a primary continues from before updates that a player has. The player ignored the new stream up to its position, and then read on in it.

## The last defence

A player cannot have received more than the primary and its predecessors have sent. So the primary compares the position in the first data packet of each player with that length, and closes the session with `MatchLost` if it is larger.

The model `second_history` shows that the comparison alone is not enough. While the player is unreachable, the primary sends beyond its position, and one repeated packet then joins the two histories.
So new updates must wait for the answer.

| When the updates wait | Result |
|---|---|
| In each takeover | Rejected: it adds a round trip to each freeze |
| From the first moment, in a generation that may follow an acceptance | Chosen. The other history has ended, so the check is exact |
| Otherwise from the first idle check, after 1 s without an answer | Chosen. A player that is further ahead than that is disconnected |

A standby does not know in which generation its players last heard it. So all later takeovers of an accepted match wait, and so do those of a match that has restored its record twice.

The first version counted only committed updates for a primary that stays. The simulator then disconnected players in 2 of 300 seeds with data losses, in which the acceptance came before the commit of a takeover.

**Cost.** A comparison for each packet. A player that hears a new primary, but is not heard by it, gets its updates for 1 s, and no longer for a congestion window.

**What it misses.** A player that answers both live primaries before they differ; a replica that has executed unreleased steps, for a player within those; and a UDP client behind a proxy, which gets a new session.

## Why no rule prevents the split

One crash during an outage of the arbiter must fail over without an operator. Take members P and X, and any other hosts, which have all lost the arbiter and X.

1. X has died. The arbiter returns intact. P must replace X.
2. X has kept the arbiter. It takes over, copies the match to a host N that has just joined, and drops the other members, which rule 11 allows. The arbiter is rolled back to before all that, and X and N have not reached it yet. P must wait.

P, the arbiter and each host that reaches it have the same state in both. That holds for two, three and four members, and for any evidence from the other hosts, since none of them knows N.

| Rule that only narrows it | Still splits if | Cost |
|---|---|---|
| After an outage, claims wait until all known hosts but one have returned | Execution 2 | A zone that fails together with 5 s of etcd stops all failovers until an operator removes its hosts |
| They wait until half of the hosts have returned | The hosts that were cut off are half of the fleet | The same for two zones. Each host must count the others on the path of its claims, within the 3 s of P5 |

Neither is built. The second is the one to try.

**Tests.** `a_player_that_has_received_more_than_an_accepted_replica_gets_no_second_history`, `a_player_that_is_seconds_ahead_of_the_winner_of_a_stale_claim_gets_no_second_history`.
`claim_on_a_stale_record_forks` and `a_player_that_hears_two_live_histories_can_receive_both` show what is open.
