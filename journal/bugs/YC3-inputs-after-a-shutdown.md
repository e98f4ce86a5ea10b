# The program read bytes that arrived after `shutdown` of both directions

**Found by** an independent test of the clients and connectors, run by a model. A server that kicks a player with `SHUT_RDWR`, and closes at the end of file, kept applying its commands.

**Cause.** The virtual kernel queued bytes whatever the state of the connection was. Linux answers them with a reset.

**Fix.** From the third machine version they reset the connection, whether they come from a player, a backend or a local socket. A player or backend still gets all written bytes.

**Test.** `bytes_that_follow_a_shutdown_of_both_directions_reset_the_connection`.

**Cost.** None.
