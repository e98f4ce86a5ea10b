# WC1: a TCP client that the program had disconnected as a slow consumer blocked for ever

**Found by** an independent test of the clients and connectors, run by a model, with Redis and its `client-output-buffer-limit`.

**Cause.** That of [UC7](UC7-closed-connection-blocks-a-sender.md), whose fix the tested build lacked. A client that neither read nor sent also kept its session after a close with `SO_LINGER` 0.

**Fix.** After such a close too, a player that reads nothing for 15 s is disconnected.

**Test.** `a_reset_session_ends_although_its_player_reads_nothing`.

**Cost.** The `send` of the client returns after 16 s, and its reset follows after 46 s. Linux resets it at once.
