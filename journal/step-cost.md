# The fixed cost of a step

**Problem.** With warm caches a step costs 6 to 10 µs. On a loaded host the runtime's own code took 55 to 60 µs of each
step, against 10 µs for the reference game's `small` profile and 50 µs for a request of Redis.

**Cause.** The first guesses were trapped syscalls, XSAVE and `/proc` reads. None was above 3% of the runtime's samples. The
profile was flat, and a function of 12 bytes had as many samples as one of 1,200: each function cost one miss. Linux keeps 6
address space identifiers for each CPU, so a step starts with an empty TLB, and in a virtual machine a page walk takes
0.3 to 0.5 µs. The samples fell on 110 pages of code. The misses are serial, since each yields the next address.

## Changes

Four builds ran side by side on two cores, each as `bench cpu --hosts 3 --shards 1 --profile small --matches 8 --io wake`, with
the checker on. The load of the machine moves all figures together, so the table gives the CPU of the replicas, with the game and the
host kernel, divided by that of the agents, which were the same code.

| Build, each with the changes above it | Four runs | Gain by itself |
|---|---|---|
| Before | 0.58, 0.53, 0.60, 0.59 | |
| Fat LTO in one code generation unit | 0.56, 0.53, 0.53, 0.53 | 6% |
| The code of a step in 37 adjacent pages (`hot_code.ld`), one line of each prefetched | 0.49, 0.49, 0.49, 0.51 | 8% |
| About 100 data lines prefetched when the futex returns; arrays instead of B-trees for threads, wake times and patched sites | 0.45, 0.45, 0.46, 0.46 | 8% |

| Rejected | Result |
|---|---|
| Adjacent code without the prefetch | 0.58, 0.56, 0.54, against 0.58, 0.55, 0.51 with it |
| Prefetching every line of that code, 147 KiB | 0.60, 0.54, 0.49: no better, and it would cost time when the caches are warm |
| A huge page for the code | Not built. Shared memory gets none by default, and a private copy costs 2 MiB a process |
| Walking the structures at wake-up | Not built. The walk waits for each pointer, so the addresses are collected at the end of every 32nd step instead |

**What remains.** The first two accesses after the futex take 3 µs each, since even the top of the page tables is cold. The host
kernel takes about as much as the runtime, for the futex, the pipe and the context switch.

To renew `hot_code.ld`, profile a loaded host with `perf record`, and resolve the offsets in `memfd:understudy-runtime` with the
symbols of the executable under `target/understudy-runtime`.

## Real servers

`scripts/measure_server_overhead.py --runs 1 --duration 5` on two cores, old and new alternately. The new build also has other work
on the agents. CPU is relative to the unprotected server.

| Server | Replicas before | Replicas after | With agents before | With agents after |
|---|---|---|---|---|
| redis | 2.40, 2.26, 1.86 | 1.74, 1.55, 1.91 | 5.17, 4.92, 4.10 | 4.31, 3.92, 4.86 |
| openarena | 1.35, 1.55, 1.46 | 1.32, 1.46, 1.36 | 2.85, 3.60, 3.04 | 3.22, 3.45, 3.21 |
| go | 0.73, 0.74, 0.72 | 0.65, 0.72, 0.79 | 1.50, 1.52, 1.40 | 1.38, 1.53, 1.68 |
| python | 1.37, 1.40, 1.25 | 1.27, 1.05, 0.81 | 1.92, 1.98, 1.74 | 1.85, 1.54, 1.13 |
| node | 1.77, 1.40, 1.48 | 1.34, 1.57, 1.77 | 2.41, 1.83, 1.92 | 1.85, 2.18, 2.33 |

Each Redis request is a step of its own, so the wake-ups of two agents and two replicas decide its ratio. The runtime is
13% of OpenArena's replicas; the agents take more than both replicas.
