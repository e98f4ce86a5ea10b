# CL5 and CL6: an eviction reset a waiting client, or cut an upload

**Found by** an independent test of the fix of [YI3](YI1-YI6-evictions-and-final-inputs.md), run by a model, as a lead. CL6 showed while it was reproduced. Both need a second client at the session limit.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| CL5 | A client that had called `shutdown(SHUT_WR)` was reset, and lost the answer of a server that took over 2 s. Since the fix of YI3, so was one whose large upload the server was still reading | A FIN counted as a possible exit | The proxy asks `sock_diag` whether a process still has the socket. It evicts no such client, and flushes an upload only after a known close |
| CL6 | Of 7,000 short writes of a closed client, a server that accepted late read 4,400 and `ECONNRESET` | A leave discards the unlogged inputs of an unaccepted connection, of which the proxy could not know | Flag 32 of a data packet tells it, and it keeps the session |

**Rejected.** An urgent byte draws a reset only from a closed socket, on any host, but a client can observe it. A longer idle time only moves the limit.
Logging the inputs of CL6 at the leave would exceed the bound of [WC4](WC4-inputs-of-unaccepted-connections.md).

**Tests.** `a_half_closed_client_is_evicted_only_after_it_has_closed_its_socket`, `the_upload_of_a_client_of_another_host_is_flushed_only_after_a_write_error`, `tells_a_half_close_from_a_close`,
`a_closed_client_is_not_evicted_while_the_primary_has_unlogged_inputs`, `a_relay_learns_that_a_leave_would_cut_the_stream_of_an_unaccepted_connection`.

**Cost.** One lookup for each close, and up to four a second for a half-closed or blocked client. The proxy notices a close after a half-close up to 0.75 s late.
A local port forwarder that keeps the socket of an exited client open keeps its session until the program writes or closes.
A closed client of another host with over 256 KiB unread keeps it until the program writes or TCP keepalive fails, after one to two minutes.

**What remains.** The proxy cannot see a socket of another network namespace, and still evicts such a half-closed client. Never evicting it would bring back [NS10](NS10-exited-tcp-client.md).
`a_half_closed_client_of_another_host_is_not_evicted` is expected to fail.

**Later.** [Half-closed sessions](../half-closed-sessions.md) replaced the eviction of TCP clients, the lookup of their sockets and the timeout of their uploads, and the tests of those.
