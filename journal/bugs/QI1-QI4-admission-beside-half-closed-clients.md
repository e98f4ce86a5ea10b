# QI1 to QI4: evictions and refusals at the session limit

**Found by** an independent test of the fix of [CL5 and CL6](CL5-CL6-eviction-of-a-waiting-client.md), run by a model. QI3 is a gap in that fix, and the others are regressions of it.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| QI1 | A client that half-closed, read EOF and closed was never evicted | After both FINs `getpeername` fails with `ENOTCONN`, so the client stayed `Open` | That error counts as a close. The client has acknowledged every update, or reset the connection |
| QI2 | Beside a half-closed client, a new TCP client evicted no silent UDP client | Any closing session of the listener suppressed the request | It does so only for `LOCAL_EVICTION_TIMEOUT`, for `CLOSING_TIMEOUT`, or while it leaves |
| QI3 | After a migration, an eviction cut the upload of an unaccepted connection | The new primary lacks the unlogged inputs, so its first packets have no flag 32 | The client keeps the flag until a primary has its whole stream |
| QI4 | Beside a half-closed client, three clients were reset after 10, 20 and 30 s | `MAX_ACCEPT_DELAY` began when a client left the accept queue | It begins at the arrival, and restarts at each admission |

**Rejected.** An immediate refusal beside a half-closed client would reset one that closes and reconnects before the next lookup.

**Tests.** `a_half_closed_client_is_evicted_after_the_end_of_the_updates`, `a_half_closed_client_delays_the_eviction_of_a_udp_client_until_the_closing_timeout`,
`a_closed_client_is_not_evicted_while_it_resends_unlogged_inputs_to_a_new_primary`, `the_accept_delay_includes_the_time_in_the_accept_queue_since_the_last_admission`.

**Cost.** Beside a half-closed client, a refusal takes 10 s. In a freeze of over 10 s at the session limit, every client that has waited that long stops waiting, instead of one in each 10 s.

**Later.** [Half-closed sessions](../half-closed-sessions.md) replaced the eviction of TCP clients, the lookup of their sockets and the timeout of their uploads, and the tests of those.
