# The session of an exited TCP client never ended

An independent test of the proxy, run by a model, found it. The restarted game was refused for as long as the program did not use the old connection. The program
also learned of a closed client only at its second write.

**Cause.** The proxy cannot tell an exit from a half-close, evicted only UDP clients, and ignored errors of a socket after its end of file.

**Fix.** At the session limit, a new client evicts a half-closed one that has been idle for 2 s. An error of the socket ends the session at once, and sockets have
keepalive. Keepalive alone was rejected, since Linux answers it for 60 s after an exit.

**Tests.** `evicts_a_tcp_client_only_once_it_is_half_closed_and_idle`, `fails_at_a_reset_that_follows_the_end_of_the_inputs`.

**Cost.** A half-closed client that waits for a slow answer is reset if another client needs its session.

**Later.** [Half-closed sessions](../half-closed-sessions.md) replaced the eviction of TCP clients, the lookup of their sockets and the timeout of their uploads, and the tests of those.
