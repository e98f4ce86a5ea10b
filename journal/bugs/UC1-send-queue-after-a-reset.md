# UC1: `SIOCOUTQ` became 0 at a reset

**Found by** an independent test of the clients and connectors, run by a model. A program confirmed 100,000 bytes, of which its backend had 12,288.

**Cause.** The count belonged to the outbound connection or the player, which a reset removes.

**Fix.** The socket keeps the count that it has then, as on Linux. The primary logs the last acknowledgement of a TCP player before its leave, so a player that has
received everything leaves a count of 0.

**Tests.** `the_send_queue_keeps_its_length_after_a_reset`, `the_last_acknowledgement_of_a_tcp_player_is_logged_before_its_leave`.

**Cost.** The count can include bytes that a backend acknowledged just before the reset. Sockets between two parts of one program still give 0.
