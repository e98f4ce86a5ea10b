# Joins failed with a stale route, and under churn

Independent tests of the clients and of joins, run by models, found both.

**Cause.** A client with a route sent joins only to its hosts, so after a move it depended on the arbiter. And a join cookie expired once 1,024 sessions had ended.

**Fix.** After 1.5 s without joining, a client sends a join to every known agent with each locate request. A replica keeps a digest of 32,768 further ended sessions. Keeping their reasons too was
rejected, since those are in every seed.

**Tests.** `a_join_with_a_stale_route_needs_no_arbiter`, `a_join_cookie_outlasts_the_reasons_of_ended_sessions`.

**Cost.** Up to 128 KiB for each replica.

**A token that does not list the primary** still needed the arbiter. Now an agent that cannot reach it also answers with the route that its replica knows, or that a removed one knew;
each shard keeps 1,024 of those. One member of each epoch stays for the next, so the routes lead from host to host. A spare may not know the roles, so its route has the preceding
epoch, and any member's replaces it. Released clients need no change. Asking all other agents was rejected, since it would multiply the requests of an outage by the size of the fleet.
The tests are `every_replica_knows_a_route_that_leads_to_the_members` and `without_the_arbiter_a_token_joins_through_a_present_or_a_former_replica`. A join took 2 s
through the backup, and 8 s after four moves. It still waits for the arbiter if the agents that would lead to the match have died or restarted.

The first version sent the extra joins from the start. That shifted the seeded losses of `gaps_stay_short_with_loss_delay_and_changing_addresses`, in which one of
591,908 gaps then took 1.012 s, above its limit of 1 s. The final version leaves ordinary joins unchanged, so the test passes, but that rare gap is not fixed.
