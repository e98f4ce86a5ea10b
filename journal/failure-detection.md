# Failure detection

## Problem

Detection is the largest fixed part of the 300 ms freeze, so the timeout should be short. A false
failure is safe but reconfigures every match of a pair of hosts, and none is allowed in 10 minutes at
70% CPU, under a 50 ms stall, or at 5% loss. Pauses of 2 s are routine and must not train the timeout.

## The timeout against false failures

`taskset -c 28-31 cargo bench --profile dev -p understudy-agent --bench failure_detection -- --seconds 600 --load-percent 70`

Four clusters of 8 real memberships (56 directed pairs each) ran at once in one process on 4 cores of
a 32-core AMD EPYC VM, Linux 7.3, beside 32 threads with exponential 30 Hz ticks. Compilers on the same
VM held its load average between about 40 and 70, so the true load was above 70%. One run:

| Timeout | False suspicions | False failures | Detection, median (maximum) of 28 |
|---|---|---|---|
| 50 ms | 197 | 5 | 49 ms (71) |
| 70 ms | 21 | 0 | 67 ms (77) |
| 100 ms | 0 | 0 | 97 ms (111) |
| 150 ms | 0 | 0 | 148 ms (157) |

Two shorter runs had no false failure at any timeout: 60 s at 200% load on one core, and 120 s on 16
cores with only the compilers (21 false suspicions at 50 ms). The heartbeat thread has normal priority.
Not measured: separate machines, memory pressure, and a saturated link.

CPU load alone would allow 70 ms. The default is 100 ms because a 50 ms stall plus one 20 ms interval
plus 5 ms of polling is already 75 ms of silence.

## What each mechanism gains

Simulated (`cargo test -p understudy-core --test membership detection`), with one mechanism removed at
a time by a temporary edit. The loss case is 25 hosts, 10 minutes, 5% loss and 10 ms jitter on all paths.

| Removed | Result |
|---|---|
| Nothing | Loss case: 0 false failures; 218 changes of verdict, which is 109 suspicions |
| Probes every 5 ms after 30 ms of silence | 17 false failures, 12,291 changes. Probes cost 20% more packets there, and none on a quiet path |
| Adaptation (twice the longest recent gap, 100 to 200 ms) | 0 false failures, 236 changes. A host that keeps stalling for 110 ms fails every time, not once |
| Probes and adaptation | 49 false failures, 36,576 changes |
| Ignoring gaps of 200 ms or more | After one 2 s pause, the next detection takes 204 ms, not about 100 |
| The clock that stops during a local stall | All 25 hosts paused for 2 s: 477 false failures, against 0 |
| Local health | The same pause: 6 false failures. An isolated host fails its peers after 93 ms and races them. A host with 70% loss evicts a healthy one after 182 ms |

I expected adaptation to be what handles loss. It barely helps; probes do. A phi-accrual detector was
not built: it has the same blind spot, since it can only wait longer and not ask again.

The cost of the local health rule is slower detection of independent simultaneous failures: about 200 ms when they
are a minority of the partners, about 900 ms when they are a majority (2 of 3 or 4 hosts). Peers that have
already failed are no evidence, and neither is one whole foreign rack, so those cases stay at 100 ms.
Two of three partners later stopped counting as a majority, since the third shows that the host is connected. When 2 of 4 hosts die,
detection takes about 200 ms, not 900. A host that is cut off from exactly two of three still decides 100 ms after them, not 800.
The cost of adaptation is that one 70 ms gap raises the timeout of that pair to 140 ms, decaying over 20 s.

## The reverse direction

A heartbeat states how long its sender has not heard the receiver. The two directions are judged
separately. Echoing a timestamp was rejected on paper: it adds both delays, so a step of 50 ms each way
looks like 120 ms of silence.

The first version slowed heartbeats to 10 a second as soon as a peer failed. In a one-way partition that
starved the other end of the reports that tell it so, and it needed 186 ms. Regular heartbeats now go on
until 500 ms of silence, and both ends decide within 125 ms.

Agent ids are random, so "newer" cannot be read from them. An agent that receives a heartbeat addressed
to another id answers that it has replaced that id. It holds the port exclusively, so the other is gone.
