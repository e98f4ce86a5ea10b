# A client that reset its connection with a full window could not connect again

**Found by** an independent test of the clients and connectors, run by a model. At the session limit, its reconnections were reset for 35 s.

**Cause.** The proxy waits 30 s to forward the rest of such a client's socket buffer, and never evicted a session that still had inputs.

**Fix.** A session whose client has reset can be evicted once no input has been acknowledged for 2 s.

**Test.** `a_reset_client_with_a_full_window_can_be_evicted`.

**Cost.** The eviction drops the bytes beyond the window, and the program gets a reset. Without a waiting client, a program that reads nothing still learns of the reset after 35 s.
