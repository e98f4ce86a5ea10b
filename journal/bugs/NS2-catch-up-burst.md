# After a takeover, the proxy overflowed the receive buffer of a UDP client

An independent test of the proxy, run by a model, found it: 230 of 960 updates were missing after a pause of 8 s.

**Cause.** The proxy sent the whole backlog at once.

**Fix.** After a pause of 1 s, a client gets 32 KiB of buffer space in 10 ms. The limit doubles each second and ends after 8 s. A constant limit was rejected,
since it would cap the rate of every client.

**Test.** `limits_the_updates_only_for_a_while_after_a_pause`.

**Cost.** A burst of more than about 35 datagrams that follows a quiet second is spread out.
