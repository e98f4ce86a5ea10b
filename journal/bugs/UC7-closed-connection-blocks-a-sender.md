# UC7: a client stayed blocked in `send` after the program had closed its connection

**Found by** an independent test of the clients and connectors, run by a model. Linux resets such a client at once.

**Cause.** A closed session takes no inputs and ends only once the player has all updates. A client that reads only after its upload waited for ever.

**Fix.** With 192 KiB of inputs that a closed connection will never consume, a TCP player must read as a UDP one must, and is disconnected after 15 s. Discarding the inputs was
rejected, since it would acknowledge inputs that no program has read. A timeout for any sender was rejected, since it would cut a slow reader that sends a keep-alive.

**Test.** `a_closed_session_ends_if_its_player_reads_nothing_and_is_blocked_in_a_send`.

**Cost.** The client waits 15 s longer than on Linux.
