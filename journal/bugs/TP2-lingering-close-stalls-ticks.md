# TP2: a lingering close blocked for 0.15 s, also for a healthy player

**Found by** an independent test of the sessions, run by a model. A server that closed four connections a second made 16 of 30 ticks.

**Cause.** `close` waits for the logged acknowledgement. The client delayed it by up to 50 ms, and the primary collected acknowledgements below 8 KiB for 150 ms.

**Fix.** The virtual kernel reports a `close` that blocks, as the output `Lingering`. The primary then asks the client for an immediate answer, and logs the
acknowledgement of the last byte at once. Doing so for every TCP player was rejected, since it adds a packet and a step to each reply.

**Test.** `the_acknowledgement_that_a_lingering_close_awaits_is_requested_and_logged_at_once`.

**Cost.** A new step output. The `close` takes one commit and one round trip to the player.
