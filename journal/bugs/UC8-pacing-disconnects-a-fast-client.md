# UC8: the pacing of updates disconnected a fast, healthy client as too slow

**Found by** an independent test of the clients and connectors, run by a model. A program that wrote 17 MB/s after 2 quiet seconds lost its player after 864 of 70,000 datagrams.

**Cause.** The fix of NS2 left the paced updates unread in the session. The match saw a player that read 2 MB/s, and disconnected it at 8 MiB behind.

**Fix.** The proxy reads every update at once and paces its own queue, so the match never sees the pacing. Beyond 8 MiB for a client, or 128 MiB for a listener, it sends
the oldest updates without pacing. A faster increase of the limit was rejected, since any limit is below the rate of some program. Pacing only after an outage was rejected,
since a program can also write quickly after a failover.

**Test.** `takes_every_update_of_a_fast_program_and_sends_them_in_order`, `updates_that_wait_for_the_pacer_are_read_from_the_session`.

**Cost.** That memory, for at most 8 s, and one allocation for each paced update. The updates of such a program arrive up to 8 MiB late until the limit has overtaken its rate.
