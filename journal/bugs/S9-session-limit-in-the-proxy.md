# At the session limit, a restarted game was locked out and a reconnection was reset

An independent test of the proxy, run by a model, found both. A game with a TCP and a UDP socket could not join for 5 minutes after its restart, and
48 of 50 immediate TCP reconnections were reset. A review of the code found that only the last of several tokens for one match was used.

**Cause.** The proxy compared the limit with the sessions of one UDP listener, while the primary counts all sessions of a player id, until their leave is committed.

**Fix.** The proxy counts as the primary does, across listeners and threads. At the limit, a UDP listener evicts its silent client, and a TCP listener lets new
clients wait for up to 10 s while one of its sessions is closing. A new session takes the last token that has its port and capacity. Repeating
a refused join was rejected, since it delays every real refusal.

**Tests.** `uses_every_valid_token_of_a_match_up_to_its_session_limit`, `selects_the_token_that_has_the_port`.

**Cost.** A client beyond the limit is reset up to 10 s later if another has half-closed its connection.
