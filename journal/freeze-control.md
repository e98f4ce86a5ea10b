# The control of a freeze, and the faults that hang

## Problem

The target fell to 100 ms, and shared machines stall by themselves for tens of milliseconds. In the fleets, unaffected matches had gaps
of 200 to 350 ms, and nothing said which part was ours. The only reference was the protected matches before the first fault, which
includes our own stalls.

## The control

| Option | Verdict |
|---|---|
| Unprotected matches beside the protected ones, in the same windows | Not built. It sees the same noise, but also the CPU burst of our failover, which would then raise our own limit |
| The protected matches before the first fault | Kept as a row. It cannot separate the machines from the product |
| **The whole load unprotected, after the cluster has ended** | Nothing of ours can raise a limit. It uses less CPU than the protected load, so it understates the stalls, which makes the limits stricter |

The price is that noise changes between the two runs. In two consecutive runs on one busy machine, with 4 s of control each, the excess was
0.4 and 23.4 ms while the freeze p99 was 114.5 and 111.0 ms. Only the second met T2. So the report prints both raw figures, and a verdict that
rests on the excess needs a repeat. The default is 30 s.

## The time after detection

The agents' reports end at the first output, which for a takeover may be only an announcement ([takeover-step.md](takeover-step.md)). On
one machine the report therefore adds the time until the last player has an update. That was under 1 ms on good networks, and 75 ms in one takeover
of the fault runner, where some players have a round trip of 150 ms. Clocks of separate machines differ by more than the limit of 15 ms, so that stage is omitted there.

## A second death

Listing the matches between the deaths would give the affected ones exactly, but a listing can take 0.5 s with a dead host, and the shortest
delay is 0.3 s. They are instead derived afterwards, from the epochs that the players saw end and from the agents' reports. The check for
unprotected output needs the exact members, so it does not cover the second death here. The fault `double-death` does.

A fault's window now ends two ticks before the next fault. The freeze of the next one begins with the last update before it, so it used to
count for the preceding window too, among the unaffected matches.

The figures to beat, from `sweep second-death --matches 12 --players 2 --failures 2 --interval 1` with release 0.1.0. They are provisional:
one run of 10 to 16 samples each, on a machine that was busy with other work.

| Time between the deaths | Longest freeze | Mean bytes after the failure |
|---|---|---|
| 0.3 s | 215 ms | 24.5 MiB |
| 1 s | 175 ms | 4.1 MiB |
| 3 s | 135 ms | 2.0 MiB |
| 10 s | 142 ms | 2.0 MiB |

## A hung disk without root

| Option | Verdict |
|---|---|
| `fsfreeze` on a loop device | It also blocks writes to open files, but needs root, and the fault runner runs in a user namespace |
| A FUSE file system that passes requests through until it is told to hang | Not built. It would slow every other fault |
| **A FUSE mount that answers nothing, over the state directory** | A few lines. Every access by path blocks, and files that are already open keep working |

Both new faults failed at once on the code that stages pages. `hung-disk` froze a match for the whole 150 s of the test, and
`stalled-transfers` for 32 s (`faults --hosts 5 --matches 4 --profile small --seed 1`).

## The heavy profile

A fixed stride through the pages gives exactly 100 MiB of different pages a second, where random pages would repeat. A tick took 11.5 ms
of CPU. With page staging, one failover of one such match sent 132 MiB and froze it for 757 ms on loopback.
