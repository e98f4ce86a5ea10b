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
