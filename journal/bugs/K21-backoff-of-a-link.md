# K21: before Linux 6.15, the backoff of TCP prolonged a freeze

**Found by** the [simulator](../simulator.md), in its model of TCP. After 3 s of loss, a seeding waited 3 s more.

**Cause.** The retransmission timeout doubles up to 120 s, and only Linux 6.15 lets a link lower that bound. The simulator had since assumed the lower bound.

**Fix.** It was fixed by a later change: a transfer that players wait for is abandoned after 0.35 to 1.4 s without progress, and starts again on another link.
The simulator now has the bound of the older kernels, and 60,000 seeds pass with it. No such kernel was run.

| Transfers stall for, in s | 1.5 | 3.1 | 6.3 | 12.7 |
|---|---|---|---|---|
| Longest freeze with a bound of 1 s | 1.78 | 3.20 | 6.89 | 13.14 |
| With 120 s | 1.78 | 3.21 | 6.86 | 13.14 |

**Test.** `failover_does_not_wait_for_the_backoff_of_a_link`.

**Cost.** None. On such a kernel a copy for a spare can still idle for up to 5 s, which no player waits for.
