# DC1: players joined another match after a data loss

**Found by** an independent test. A match got a route after the backup of etcd. After the restore, a second match got the same public port, and its players reached the first one for as long as that ran.

**Cause.** Routes were the only fleet records that nothing wrote again, and a missing `ports/` key counted as a free port. The relay kept the old route while it had sessions, and took the new players for its clients.

**Fix.**

1. A relay writes each route that disappears without a release again, with `POST /v1/relay-groups/NAME/table`. An agent answers a `changed_since` from before a loss with the whole table, so the relay notices at its next poll.
2. No new port is reserved until 10 s after the recovery. The recovery alone is too short: a scoped token is refused for its first 10 s.
3. If another match has the port anyway, the old route admits no new client, and gives up the port after its last one.

**Rejected.**

| Option | Why not |
|---|---|
| Primaries write the routes | A route would have to be in the replicated state, and its creation would need the primary |
| Every agent holds all routes, as it does pools | Their number follows that of the matches |
| The table wins at once, and the old clients are closed | Their next datagrams would then join the new match |

**Cost.** Requests for new public ports fail during a recovery and for 10 s after it. A `relay` token can write routes of any group.

**Limit.** A relay that is cut off from the API through the whole recovery serves its old route until it reads the table again. If another relay of the group has the API, the port is not reassigned.

**Tests.** `a_relay_restores_its_route_before_another_match_can_get_the_port`, `a_route_without_a_record_admits_no_client_while_another_match_has_its_port`, `a_stale_relay_restores_a_release_and_takes_no_port`.

## The sweeper stopped at its first error

The tester read this in the code. While one added shard was down, the first route of a match in it ended the sweep, so the routes after it were not released. The sweep now visits all routes. It has no test of its own.
