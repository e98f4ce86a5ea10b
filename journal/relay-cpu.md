# The CPU and the latency of a relay

## Problem

One relay must carry a full host, 300,000 inputs and 288,000 updates a second, on 2.5 cores, and add at most 1 ms at p99. The last figure, 3.3 to 4.0 cores, was extrapolated from a quarter of that load on a saturated machine.

**The CPU target is still missed: 4.4 cores with eight threads, and 3.3 to 3.9 with four.**

## The floor

The unprotected games make the same sends to and receives from the clients, with one wake-up a tick. They take 2.7 to 2.9 cores on the idle AMD VM, of which 0.45 are their computation. That leaves about 2.3 cores for
the kernel, and 0.2 for the encryption and the streams of 588,000 messages a second, which is 0.3 µs each. The relay needs about 2 µs.

A profile of one thread with 19 matches, on a busy Intel VM, has 46% in `sendmmsg`, 11% in `recvmmsg`, 38% in user code, and the rest in sleeping and waking. No function of ours exceeds 2%.
Nearly half of `sendmmsg`, 21% of the whole, is the loopback delivery to the clients' sockets, which a network card would replace with its driver. Without it four threads would take an estimated 2.6 to 3.1 cores.
What is left is a kernel bypass for the datagrams of clients, which needs a real card to be judged.

## Changes

The first two rows ran one thread with 19 matches on the busy VM, both variants at the same time. The others ran `bench cpu --via proxy --matches 150 --memory 4 --duration 3` on the idle VM, with a release build and the amplification limit.

| Change | Cores before | Cores after |
|---|---|---|
| Huge pages for the heap. Not kept | 0.364, 0.356 | 0.355, 0.363 |
| Prefetching the unused storage that an input or an update will occupy, and a cheaper sort of bundles | 0.341, 0.272, 0.352 | 0.317, 0.246, 0.348 |
| Polls at least 400 µs apart, draining games, eight threads | 5.11, 5.03 | 4.36 |
| The same, waking games | 5.53 | 5.02 |
| Four threads instead of eight, draining games | 4.36 | 3.89, 3.33 |

The earlier prefetch covered only the bytes in use, and the buffers of a healthy session are empty. The misses showed as stalls of later, unrelated loads.

**Polls.** A thread with 10,000 datagrams a second waits 400 µs between two polls of its clients' sockets, while updates wake it at once. An input is late by 0.2 ms on average. On the busy VM, 0, 400 and 800 µs took 0.377, 0.355 and 0.346 cores
for draining games, and 0.459, 0.419 and 0.396 for waking ones. 800 µs would use most of the 1 ms.

**Threads.** The default stays at eight. Four were 83 to 97% busy, so a fault would leave them no reserve, and their latency is not measured.

Wrong guess: that a share of the load predicts the whole. One thread with 19 matches on the busy VM gives 2.8 cores for a host. A thread that is often descheduled reads larger batches, and a full host's sessions do not fit the cache.

## Latency

`bench latency --matches 150 --memory 4 --shards 8 --duration 3 --disturbances`, with eight threads on the idle VM. Single runs, in ms as p50 and p99.

| Games | Path | Tick update | Input to update | Reply |
|---|---|---|---|---|
| Draining | Client library | 1.55, 3.17 | 18.1, 34.5 | |
| Draining | Relay that polls at once | 2.01, 4.73 | 19.2, 36.1 | |
| Draining | Relay | 1.77, 4.01 | 19.0, 35.7 | |
| Waking | Client library | 3.83, 18.1 | 22.0, 45.1 | 5.79, 20.7 |
| Waking | Relay | 4.27, 51.2 | 26.1, 109 | 7.38, 100 |

The relay adds 0.84 ms to the p99 of updates, and 1.2 ms to that of an input and its update together. With waking games the 32 cores are overloaded even without it, so those rows say nothing about a relay on a host of its own.

One run could not start, because a thread's socket to the agents had taken the ephemeral port that a forwarding named. The forwardings are now bound first.
