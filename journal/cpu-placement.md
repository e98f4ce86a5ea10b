# Placement by measured CPU

Real figures are single runs on three cores of a busy machine, and so provisional. Simulated ones come from
`cargo test -p understudy-core --test membership cpu -- --nocapture`.

## Problem

Placement, admission and rebalancing counted replicas, although a `heavy` match uses a hundred times the CPU of a `small` one. One shard with 150 primaries dropped
5.7 million packets, while no start was refused and no metric showed it. Among 40 real hosts, one with 32% steal time kept receiving members.

## What is measured

| Option | Result |
|---|---|
| The operator declares the CPU of a match, like its memory | Not built. It is the only way to foresee growth, but the default would be none, and so change nothing |
| The busy time of the machine | Rejected for admission. Agents that share a machine with each other, or with a build, would refuse every start |
| The time for which a shard is runnable | Rejected. On a busy machine an almost idle thread waits for a core at each wake-up |
| **The CPU time of the agent's own processes and shards** | Chosen. N agents on one machine each count all its cores, so they use at most 1/N of their capacity |

Other programs and steal time still matter for the choice of a host, so they count there and for moves. The agent takes them as the part of its capacity that it neither used nor found idle.
A shard that gets little CPU never looks busy, so drops in three consecutive seconds count as a full shard.

Each value is the lowest of three intervals of 1 s. A mean would count starts and failovers as load, and would outlast a burst.

## Choice of hosts and shards

CPU is compared in steps of 10% above 30%, and counts decide within a step. With exact values, noise would decide among light matches, and the rebalancer would then undo it.
With 400 simulated matches on 12 hosts, a tenth of them heavy, the busiest host is 5 to 7 points above the mean. By counts it is 20 to 34 points, over five seeds.

The kernel steers packets by the match identifier, and peers batch datagrams by it too. A table of exceptions would have to reach every peer, and replicas would have to change threads.
The primary instead draws identifiers until one belongs to its idlest shard. A saturated shard is relieved by moves to other hosts. That fails if the same shard is busy on all of them.

## Admission

A repair never waits for CPU, so totals suffice, unlike for slots ([admission.md](admission.md)). A match that is not measured yet counts with the mean size. Refusing by that estimate would
refuse 200 light matches after one heavy match, so such a start waits for the measurements instead. The first version counted only the processes that heartbeats showed, and admitted 26 heavy
matches in a burst where 16 fit. Each new primary now counts with three.

I first refused starts on a shard at 85%. A real shard with 32 `full` matches used 84 to 93% of a core with no drop, because its batches grow with its load, so the limit for refusals is 95%.
Hosts on loopback reserve no shards: a local cluster has few on purpose, and its racks are not real.

Three hosts with one core each got four starts, from `bench load --matches 4 --profile heavy --memory 16 --players 2 --input-rate 60 --start-rate 0.15 --duration 15`:

| Build | Admitted | Tick rate | Input to update, p99 |
|---|---|---|---|
| `93dae50` | 4 | 21.1/s | 393 ms |
| `6c68080` | 2; the others got `too little CPU` | 30.0/s | 65 ms |

## Moves

A replaying spare costs as much as a member, so a change of roles moves only the traffic of the players. To remove a process, the saturated host first makes it the spare, and the backup of that
match then copies it elsewhere. Both are existing moves. Three things failed on the way:

- Light spares took the one copy that a host makes at a time, and a simulated host was still at 108% after 60 s. A process must now cost half the mean of its host, and such copies have no interval.
- Targets had to stay below 80%, so nothing moved after a rack loss at a mean of 85%, and one host stayed at 107%. A target may now end 10 points below its source, and the peak is 99%.
- A real shard with 6% of a core shed its five primaries within 10 s, then looked idle, and had them back 6 s later. A host now gets no moves for 60 s after its saturation. It accepts starts at once.

Six real hosts got 24 `skewed` matches in a burst, of ranks 1, 1, 1, 2 and twenty of 50, with 4 MiB and no players:

| Build | Cores of a host after the starts | 45 s later | Moves |
|---|---|---|---|
| `93dae50` | 0.25 to 0.58 | 0.23 to 0.54 | 0 |
| `39df14a`, `--cpu-capacity 0.5` | 0.24 to 0.62 | 0.32 to 0.43 | 7 |
