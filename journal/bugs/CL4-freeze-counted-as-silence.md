# CL4: the proxy counted a freeze as the silence of a UDP client

**Found by** an independent test of the clients and connectors, run by a model, from reading. A client that waited for an answer during a freeze could be evicted, or reach its idle timeout.

**Cause.** The fix of YI6 covered only TCP clients.

**Fix.** The silence of a UDP client also restarts while the primary is silent.

**Test.** `a_udp_client_is_not_silent_during_a_freeze`.

**Cost.** A client that exits during a freeze makes room 2 s after that freeze.
