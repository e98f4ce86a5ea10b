# A restarted game was locked out by its sessions on another port

An independent test of the clients, run by a model, found it. The game was refused until `--udp-idle-timeout`.

**Cause.** The proxy counts sessions for each token, but looked for a silent client only on the listener of the new one.

**Fix.** A silent UDP session offers its permit through a flag that all workers share. Running all listeners of a match on one thread was rejected, since it would
change the distribution of the load.

**Test.** `evicts_a_silent_udp_client_of_another_worker`.

**Cost.** The offer and the eviction each wait for a timer of the session, at most 1 s. At the limit, a socket that only listens can now be evicted from another port.
