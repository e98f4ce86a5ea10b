# CPU and latency with a replaying spare

## Problem

With the third replica, a draining game cost 3.2 to 3.6 times the unprotected binary, against a target of 2. Tick updates were 0.95 to 1.5 ms late at p99 and replies 4.0 to 4.3 ms,
the first reply after a quiet minute was 35 ms late, and nobody had measured the latency of a full host.

Figures marked *idle* are from an idle 32-core VM. The others are provisional: variants ran side by side, or in turn for latency, on six cores of a VM with a load average of 30 to 90.

## Profile and roofline

Microseconds for one tick of one `full` match, before the changes. `perf record` at 3 kHz, with 32 draining or 24 waking matches on three hosts of one shard.

| Work | Draining, unprotected | Protected | Floor | Waking with pings, unprotected | Protected |
|---|---|---|---|---|---|
| The game | 160 | 470 | 470 | 350 | 520 |
| `sendmmsg`, with loopback delivery | 480 | 600 | 510 | 550 | 690 |
| `recvmmsg` | 85 | 100 | 90 | 150 | 105 |
| Sleeping, waking and other syscalls | 35 | 300 | 150 | 1,030 | 890 |
| User code of the shards | | 480 | 80 | | 700 |
| The runtime, three copies | | 260 | 60 | | 470 |
| Heartbeats and the memory monitor | | 75 | 0 | | 70 |
| Sum | 760 | 2,290 | 1,360 | 2,080 | 3,450 |

The floor is an estimate. It has three games, the packets of the players, three datagrams between hosts, six wake-ups, and our own code with warm caches. It is **1.8 times** the unprotected
cost, and the games and the players' packets alone are 1.4 times. A target of 2.0 thus leaves our code almost no cache miss, although every replica is cold after 33 ms. No function of ours exceeds 2%.

## Options for CPU

| Option | Result by itself | Decision |
|---|---|---|
| io_uring, `AF_XDP` | None; at most 6.5% ([packet-interfaces.md](packet-interfaces.md)) | Not built |
| Backups and spares do no work for sessions | As an upper bound, they skipped `apply_step`. Agents: 0.428, 0.452, 0.443 cores against 0.453, 0.473, 0.446, which is **2% of a match**, and at least 0.3 MiB a replica | Not built. A real version must keep the raw outputs, and would rebuild the streams of 9,600 players inside the freeze |
| One wake-up for many matches | Ticks that collide by chance already share wake-ups. Spreading them, below, cost 2 to 6% of the agents, so grouping `full` matches can gain only a few times that, and delays each by 0.6 ms for every predecessor | Not built |
| Huge pages for the heap of the agent | Shards over bots: 0.98 to 1.03 with 14 MiB of huge pages, 0.96 to 1.04 without | No gain. `malloc_trim` splits such pages every 2 s, so the test collapsed them from outside every 150 ms |
| Fewer heartbeats | The thread takes 1.7% of a core for each host with two or three partners. That is 5% of the cost with 4 matches a host, and would be 0.2% of a full host | Unchanged. Its rate decides the freeze |
| Longer batches for the spare | The process of the spare takes 0.006 cores, of which most is the game itself | Unchanged. A failover waits for the batch |
| No CPU clock in the steps of a batch | The computation clocks had added two syscalls a step: 17 µs a tick for a draining game and 78 µs for a waking one, without their entry. Only the primary uses the result, and it never has a second record waiting | Built. The gain was within the noise: 0.506 and 0.511 cores of processes against 0.518 and 0.520, although the window had become shorter |
| Previews on a socket that wakes no shard | Agents of 8 waking matches: 0.501, 0.526, 0.555 cores without previews; 0.522, 0.545, 0.589 with this socket; 0.539, 0.568, 0.619 on the ordinary one | Built. Previews now cost 3% of such a match instead of 5% |
| One shard for every 2 cores instead of 4 | Shards are over 60% of the CPU, so they were saturated on a host that was more than half idle | Built; not timed |

The expectation was that the sessions on backups and spares would be the largest gain. They are a copy of 26 KiB and 64 table entries a tick; the packets, the timers and the encryption were always on the primary alone.

## The rare reply

Nothing outside a program shows whether it will answer an input. So a bound of 4 ms needs a step for the inputs of every program that waits on its socket, and the mode in which inputs waited for the tick is gone. `9d248aa` still has it.

| Waking game that never answers, 10 matches | Processes | Agents | Ratio |
|---|---|---|---|
| Inputs wait for the tick | 0.257, 0.229, 0.249 | 0.463, 0.425, 0.463 | 1.70, 1.59, 1.65 |
| A step every 3.2 ms, with previews | 0.404, 0.372, 0.402 | 0.629, 0.593, 0.658 | 2.40, 2.36, 2.45 |

With one ping in 100 s for each of 24 `small` matches, replies were 8.0 ms late at the median and 32.8 ms at most before, and are 2.9 and 6.1 ms late now, on the busy VM.

**The bound costs such a game 47% more CPU.** A game that answers at least once a minute paid it before. A second cost was that a paused primary nearly always had records that its backup lacked, which previews now prevent.
Rejected on paper: learning which inputs are never answered from their length and constant bits. It would pass the benchmark, and fail for any encrypted protocol.

The window went from 3.5 to 3.2 ms, which takes 9% more input steps and leaves 0.8 ms for the commit.

## Latency of ticks

Whatever hits more than one tick in a hundred sets the p99. There were three such things, and a constant.

| Cause | Change |
|---|---|
| A shard needs 0.6 ms to send a tick. At random phases, a match often waited for one or several others | Every periodic primary gets a phase, in bit-reversed order, so that gaps are at least half of the even ones |
| One tick in 30 also digested memory, for up to 0.4 ms | The digest is a step of its own, 2 ms after a tick |
| Every 512 records all ring pages were freed, and faulted in again for about 0.25 ms | Only pages that 512 records have not used are freed. Not timed alone |
| The timer slack of 50 µs | Shards have none. Not timed alone |

| Added to tick updates in ms, 10 draining matches on one shard | p50 | p99 |
|---|---|---|
| All changes | 0.68, 0.67, 0.66 | 0.78, 2.00, 0.97 |
| Without the phases | 1.47, 1.94, 0.84 | 4.82, 7.95, 2.09 |
| With the digest inside the tick | 1.13, 1.28, 0.59 | 5.02, 3.34, 3.64 |

Those runs were noisy, and a digest cannot explain 3 ms. *Idle*, with 150 draining matches on 8 shards, the p99 was **1.17, 1.48 and 0.93 ms, against 6.8, 5.8 and 7.2 ms** for `39055b7`.
The phases cost CPU, since fewer events share a wake-up: the agents took 0.453, 0.473 and 0.446 cores against 0.439, 0.446 and 0.436.

## The freeze

`failover --hosts 4 --matches 12 --failures 4` ran in turn on the builds before and after these changes, which also differ in other work on the takeover. The p50 was 84, 84 and 85 ms before, and 77, 73 and 78 ms after.
The p99 was 111, 101 and 104 ms before, and 105, 101 and 102 ms after.

Previews that are read late still serve their purpose. With nine waking matches, three pauses of 1 s caused 780 TCP segments and no visible copy, against 2,080 segments and at least 32 MiB without previews.

## Result

T7 is met on a lightly loaded host, and nearly met for the ticks of a full one. **T9 is missed**: *idle*, with 150 matches, a draining game costs 2.8 to 3.0 times the unprotected binary and a waking one 1.65 to 1.72 times.
The ratios depend on the density and on the machine, because a wake-up of an idle virtual core is dear for the unprotected game too. The same waking game had 1.6 to 3.0 on the busy VM.

Other servers cost more than at `39055b7`, by the third execution and the shorter window: Python and Node went from 1.5 to 2.1 times to 2.7 to 3.1, and Redis from 4.0 to 4.8 to 5.4 to 8.7. Nothing was done for Redis, whose every request is a step.
Waking games on a full host and `skewed` were measured only on the busy VM, where both builds miss T7 by several milliseconds.

What is left to try: a backup's step still waits while its shard sends the tick of a primary, which sending in parts would shorten; and the process copies each update three times before the agent reads it.
