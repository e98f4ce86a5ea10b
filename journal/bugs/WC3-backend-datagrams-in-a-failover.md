# WC3: a failover dropped datagrams of a backend

**Found by** an independent test of outbound connections, run by a model.

**Symptom.** At 2,000 datagrams a second, a freeze of 1 s lost several hundred, although the program was blocked in `recv`.

**Cause.** The datagrams of the freeze arrive in one record, before the program can run, and those beyond `SO_RCVBUF` were dropped.

**Fix.** For 1 s of guest time, a full socket takes up to 4 MiB more, and all sockets 16 MiB. That holds a whole window of the session.
The backlog of players was rejected for this: its back-pressure would let one unread socket stop all connections of the match.

**Tests.** `the_datagrams_of_a_freeze_may_exceed_the_receive_buffer`, `a_socket_that_stays_full_drops_datagrams`.

**Cost.** A program that does not read gets up to 1 s of datagrams that Linux would drop, and they count against its memory limit.
