# Half-closed sessions filled the session limit

**Found by** an independent test of the input bounds, run by a model, as a lead. It needs a program that neither reads nor closes the connections of clients that have gone.

| New clients, at a limit of 20 | Before | After |
|---|---|---|
| 20 on the same TCP port | 4 served in 25 s | All in 7.1 s |
| 20 on another TCP port | All reset | All in 7.7 s |
| 20 on a UDP port | None served in 25 s | All in 9.9 s |

**Cause.** Only a client of the same listener could evict a half-closed session, and only one at a time. Each eviction waits 5 s for the acknowledgement of the last inputs.

**Fix.** An idle half-closed session offers its permit to all listeners, as a silent UDP session does. A listener evicts one for each client that waits: the length of
the accept queue for TCP, and the sources of the last 2 s for UDP. Leaving without the 5 s was rejected, since a failover could then lose the last inputs.

**Tests.** `a_client_of_another_listener_evicts_one_idle_half_closed_session`, `evicts_one_half_closed_session_for_each_waiting_client_at_once`,
`each_waiting_udp_client_evicts_one_half_closed_session`.

**Cost.** At the limit, a half-closed client that waits over 2 s for an answer can be reset for a client of any port.

**What remains.** A proxy cannot evict the sessions of another. It also keeps a session whose upload is still in its socket, since the eviction would cut that.
TCP keepalive ends both if the client has exited.

**Later.** [Half-closed sessions](../half-closed-sessions.md) replaced the eviction of TCP clients, the lookup of their sockets and the timeout of their uploads, and the tests of those.
