# The freeze during a drain

## Problem

`bench drain --hosts 25 --matches 300 --drains 1` had a p99 of 244 ms against a target of 100, and emptied the host in 3 to 4 s of the 20 s
that it may take. With 8 players a match the p99 was 70 ms, so one move is short enough.

## Evidence

I listed the longest gap of each match by the second of the run, with 120 matches on 14 cores. The drain ended after 1.3 s, and gaps of 100 to 160 ms went on
for 6 s more. Each move consumes a spare, so all matches restaged at once, at the floor of the staging pacer, on cores that play kept 70% busy.

Restaging cost the workers of the agents 23 s of CPU for 3,840 MiB, which is 6 ms a MiB. The sum of the copies, AES and fresh pages in
[failover-cpu.md](failover-cpu.md) is about 2. The two largest symbols were wake-ups: every chunk of 128 KiB went to a blocking thread, slept there and came back.

## Options

Three alternating runs on an otherwise idle 32-core VM, with 300 matches. The first run of each row met memory that the hypervisor had not backed yet.

| Variant | p99 in ms | Drain in s | Staged again in s |
|---|---|---|---|
| Before (`e7cdaa7`) | 449, 155, 177 | 7.5, 3.3, 3.8 | 12.5, 9.7, 10.1 |
| One handoff for each request to the process, which lists 1 MiB | 287, 169, 198 | 4.7, 3.1, 3.9 | 7.7, 7.2, 7.5 |
| That, and one move at a time instead of six | 125, 146, 102 | 8.8, 10.7, 8.5 | 10.8, 13.0, 10.9 |
| **That, six at a time, and 45 ms between moves** | 157, 63, 69 | 14.1, 14.0, 14.0 | 16.4, 16.1, 16.3 |

- Fewer handoffs cut the CPU of the workers from 23 to 15 s, but not the freeze: the pacer spends the saving on speed. They stay, because spares return a quarter
  sooner, and much sooner on a contended VM.
- One move at a time is `DRAIN_CONCURRENCY = 1`. It still starts 30 moves a second, and on a slow link it would miss the 20 s.
- In the run with 157 ms, gaps of 111 to 116 ms preceded the drain.

The price of the interval is that a drain of 300 replicas takes 14 s on idle hosts too, where 1 s would do. Above 333 replicas the interval shrinks, so that
pacing never takes over 15 s.

I did not try `SCHED_IDLE` for staging. Such a thread would be preempted while it holds an arena of the allocator that a shard needs.

## What fewer handoffs cost

I measured latency only after the soak. `bench latency --runs 1 --duration 3 --matches 10` then showed that staging delayed ticks more than before. My explanation is that a worker now runs
for a whole time slice, and a match process that is queued behind it never preempts it. Added p99 of tick updates while staging, in ms, from alternating runs on two VMs:

| Before | Fewer handoffs | And `sched_yield` after each chunk (`fc7c93d`) |
|---|---|---|
| 1.21, 1.33, 0.87 | 3.44, 2.07, 3.05 | |
| | 2.81, 3.66, 3.74 | 2.21, 1.77, 1.74 |

The yield recovers about two thirds. On a saturated host it could take several slices for each chunk, so it backs off by eight times its duration.

## A VM on which the drain still misses

Alternating runs on a noisier VM gave a p99 of 134, 155 and 158 ms at `ab71c95`, and 208, 173 and 134 ms at `fc7c93d`. The steal time of 39, 16 and 3 s, and of 28, 9 and 9 s, does not order them.
That VM also returns free memory to its hypervisor, which makes the fresh pages of restaging dearer. I did not separate the two, and three runs do not exclude that the yield adds to it.
