# TP3: a TCP reconnection evicted a UDP client that only receives

**Found by** an independent test of the sessions, run by a model. The fix of TS1 had caused it.

**Cause.** At the session limit, a new client waited only for the closing sessions of its own listener, but evicted a silent client of any listener.

**Fix.** A closing TCP session holds a guard that all workers see. While one exists, no new TCP or UDP client evicts a silent one. The guard ends after 4 s, since a
half-closed connection can stay open for ever. The worker of another TCP port may not have seen the close yet, so a new TCP client first waits 100 ms for that.

**Test.** `a_closing_session_of_another_worker_delays_the_eviction_of_a_silent_client`.

**Cost.** At the limit, a match with several TCP ports refuses a TCP client 0.1 s later. An eviction can wait 4 s longer.
