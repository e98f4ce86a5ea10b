# The time until matches are staged again

Builds are without LTO, on six cores of a 32-core VM whose other cores were busy.

## A contended VM

On a VM whose virtual CPUs often waited for the hypervisor, `bench failover --hosts 4 --matches 40 --arbiter etcd` finished none of three runs in 80 s, and the baseline
two. To emulate that, one `SCHED_FIFO` process on each core spun and slept for exponential times with a mean of 4 ms each. Unlike real steal, the scheduler sees this
load and can move threads away from it. The runs add `--players 2 --input-rate 60 --failures 2`, and the four versions alternated.

| | Baseline | 8e3454c | 83aa971 | 83aa971 with `PAUSE_FACTOR` 0 |
|---|---|---|---|---|
| Whole run in s | 33, 28, 28 | 43, 41, 45 | 34, 34, 34 | 19, 17, 18 |
| Staged again in s | 7.4, 7.2, 6.4 | 15.4, 13.8, 14.9 | 10.8, 10.0, 8.2 | 3.4, 3.0, 2.8 |
| Longest freeze in ms | 848, 1,038, 922 | 256, 295, 260 | 303, 374, 278 | 233, 300, 277 |

Nothing hangs. The benchmark waits for staging after the start and after each failure, and five waits of 14 s leave too little of the 80 s. There are two causes:

- Each chunk was handed to a blocking thread, and each handoff waited for a core. Since b33f0a2 there is one handoff for each request to the process.
- The pacer takes any scheduling delay for saturation, so a pass takes up to its bound of 2 s, and a host runs three at a time.

The pacer is unchanged. Here it triples the time without a spare and shortens no freeze, because the delay is not caused by staging. Where it is, the pacer cut gaps from 705 to
147 ms ([failover-cpu.md](failover-cpu.md)). Its bound allows 45 passes a host in the 30 s of T6, and the death of a full host among 24 partners needs 19. A pacer that tests whether its
pauses lower the delay was not tried.

## A rack loss with the memory of `full`

150 primaries need 14.5 GiB a host with their backups and spares, and 35 GiB were available. The work of a survivor decides the time, though. In the target fleet, 380 survivors restage 9,000
matches, 24 each. With four racks, a rack holds a copy of three quarters of the matches, so fewer matches give each survivor more work.

`bench failover --rack --racks 4 --matches 264 --players 1 --input-rate 10 --link-rate 840 --arbiter etcd`, at 83aa971:

| Further options | Primaries a host | Passes a survivor | Staged again in s | Longest freeze in s |
|---|---|---|---|---|
| `--hosts 4 --failures 1`, three runs | 66 | 66 | 37.0, 40.1, 38.7 | 1.4, 1.7, 1.5 |
| `--hosts 8 --failures 3`, first failure | 33 | 33 | 25.7 | 1.0 |
| Its second failure | Uneven | Uneven | 53.4 | 1.4 |
| Its third failure | Uneven | About 130 on two hosts | 69.7 | **3.5** |

T6 allows 120 s. The links alone need 21 s for 66 passes.

**The third failure broke P5, with 98 violations.** The failures were 2 s after each recovery, so the rebalancer had not refilled the restarted racks, and nearly all members were in the other two.
Two survivors then seeded almost all of 259 matches. No whole snapshot was sent, but 125 deltas of 2 MiB take 2.5 s on one link of 100 MiB/s. P5 therefore needs a
survivor to repair fewer than about 100 `full` matches at once on such a link. In the target fleet it repairs 16.
