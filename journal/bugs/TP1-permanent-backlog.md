# TP1: after one pause, the latency of inputs grew for ever

**Found by** an independent test of the sessions, run by a model. With 64 players and a receive buffer of 8 KiB, it reached 7.7 s. The fix of S10 had caused it.

**Cause.** A player with a backlog lost its reserved inputs, and a tick refilled only one buffer, which was less than arrived.

**Fix.** A refill moves at least the reserved inputs of each player. A rate that causes no backlog therefore sustains none.

**Test.** `a_backlog_shrinks_although_the_inputs_of_one_tick_exceed_the_buffer`.

**Cost.** A tick can read four inputs of each player beyond the buffer.
