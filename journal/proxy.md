# The proxy's event loop

## Problem

The proxy must carry a host's load: 300,000 inputs and 288,000 updates a second, each received once and
sent once. At 3 to 4 µs per loopback send and 0.5 µs per receive, the kernel alone needs about 2.5 cores.

## Design

A socket per session would need a system call per packet, so the sessions of a thread share one socket to
the agents, and packets name their session. Listeners are spread over threads, and nothing is shared
between threads. The proxy is a crate of its own so that the library that games link does not depend on the
agent's network crate.

`understudy bench cpu --via proxy --io drain --runs 1`, one run each, on a 32-core VM with a load average
of 40 to 150 from other work:

| `full` matches | Threads | Cores | Result |
|---|---|---|---|
| 30 | 8 | 1.70 | Promises held. 77% of samples in the kernel, about a quarter in task switches and wake-ups |
| 30 | 1 | 0.89 | Promises held |
| 60 | 2 | 1.13 | Promises held; 108,000 of 120,000 inputs/s within the measured interval |
| 60 | 1 | 0.94 | Overloaded: 46,000 inputs/s pass, and gaps exceed 3 s. No session is lost |
| 150 | 8 | 4.0 | Promises held, with a failure timeout of 2 s because of the machine's load |

The cost per message falls from 14 µs to 7 µs as batches form.

## What failed

The first loop gave each socket one batch of 64 packets per iteration, which looked fair. With 150 matches,
each thread has 19 listeners and one agent socket, so under load the updates and acknowledgements got a
twentieth of the reads. Some bots had no update for 40 s, and 398 sessions were closed as too slow. Now the
agent socket is drained first, and overload drops local datagrams instead. The failed run had the default
failure timeout and the later one did not, so the two do not isolate this change.

One overloaded run also reported corrupt output. The bots had received encrypted packets from another cluster
on the machine, sent to ports that dead clients had used; the same run in a private network namespace
reported none.

## Draining the listeners

One batch for each listener against 128 for the agent socket was the opposite mistake. A thread that had fallen behind
read a tenth of the inputs. Acknowledgements then needed packets of their own and came late, so the agents
retransmitted, and the thread stayed behind. A dropped input saves little, since inputs that are read together share
a packet and a segmented send. A listener now gets 32 batches, and sessions are driven in the order of their listeners,
so that the packets of a match are adjacent. The two changes were not measured apart.

`bench cpu --via proxy --io drain --runs 1 --hosts 3 --duration 10` with one thread, on 4 cores shared with builds.
The proxy got 0.4 to 0.65 cores, so 19 matches, its share of 150 with 8 threads, were at its limit:

| `full` matches | Version | Inputs applied per second | Sends per second | Cores | Promises |
|---|---|---|---|---|---|
| 19 (38,000 inputs/s) | Before | 3,700, 28,000, 39,000, 43,100 | 37,000 to 52,000 | 0.41 to 0.62 | Violated in the first run, which got the least CPU |
| 19 | After | 38,900, 38,000, 37,100 | 41,000 to 43,000 | 0.52 to 0.65 | Held |
| 30 (60,000 inputs/s) | Before | 9,000, 7,000 | 48,000 to 52,000 | 0.55 to 0.62 | 3,008 and 1,920 lost inputs, 5 and 19 gaps |
| 30 | After | 49,000, 39,400 | 33,000 to 38,000 | 0.54 to 0.64 | 3 and 3 lost inputs, 194 and 133 gaps |

A rate above the offered one is a backlog that drained. A lasting overload breaks the promises in both versions; it now
costs updates where it cost inputs.

A message costs 7 to 9 µs here. `sendmmsg` is 58 to 69% of that, `recvmmsg` 10%, and user code about 25%. Each update
goes to its own client address, so it cannot share a segmented send, and one loopback send costs 6 µs on this machine.
That is a floor of 1.8 cores for a host's 288,000 updates a second. No step is linear in the number of sessions.

## Figures of release 0.1.0

These are single runs over loopback, on a saturated 32-core AMD EPYC VM.

`understudy bench cpu --via proxy --io drain --runs 1 --matches 30` measures the CPU of the proxy:

| `full` matches | Threads | Inputs and updates offered per second | Cores used |
|---|---|---|---|
| 30 | 1 | 118,000 | 0.89 |
| 30 | 8 | 118,000 | 1.70 |

One thread carried about 120,000 messages a second.

`redis-benchmark -t set,get` through the proxy measures Redis 7 as a protected match:

| Options | SET per second | GET per second | Median latency of SET |
|---|---|---|---|
| `-c 1` | 1,060 | 1,120 | 0.7 ms |
| `-c 50` | 20,100 | 21,800 | 2.0 ms |
| `-c 50 -P 32` | 329,000 | 390,000 | 4.2 ms |
| `-c 20 -k 0`, a session per request | 3,320 | 3,250 | 5.2 ms |
| `-c 4 -d 200000` | 467 | 816 | 7.7 ms |
