# Memory growth of the agents

## Problem

T11 asks for flat memory over an hour. Five agents grew by 19 to 31 MiB together in an hour of
`soak --profile skewed --matches 104 --hosts 5`, and by 15 MiB in 10 minutes of `steady`, which has no fault.

## Evidence

A preloaded library logged `mallinfo2`, `malloc_info` and `/proc/self/status` of each agent every 10 s. All runs
below were on 4 cores that builds kept busy, so matches stalled often, and only memory figures mean anything.

| Suspect | Finding |
|---|---|
| A leak | In `steady --matches 10`, the heap in use of one agent went from 4.6 to 5.3 MiB in two minutes, and its anonymous memory from 8.8 to 13.6 MiB. Most growth was free memory that stayed resident |
| Free ends of arenas | **The largest cause.** An agent with one shard had 17 to 29 arenas, whose free ends were 4 to 12 MiB together. `malloc_trim` releases the end of the main arena only. Every thread of a burst of blocking calls gets an arena, up to eight for a core, and the first freed chunk of 512 KiB raises the trim threshold to 1 MiB. Each new peak of threads therefore added up to 1 MiB each, for ever |
| Stream buffers | **The second cause.** A stall grew the two buffers of each player, and they kept up to 8 KiB each. Larger ones shrank in place, which left a small block at the start of each large free one. The arena of the shard had 3.3 MiB in use and 3.6 MiB in holes |
| Shared rings | 192 KiB for each replica, all touched within the first minute. Flat afterwards |
| Match processes | Flat: 20 `full` replicas grew by 9 and 24 KiB each in 14 minutes |
| The benchmark itself | With failures less than 30 s apart the rebalancer never runs, and the host that never fails ends up with a replica of every match. Its growth then follows its load |

## Options

Anonymous memory of the agent that never fails, at the end of
`soak --matches 10 --duration 240 --interval 20 --failure-timeout 0.3`. It then holds 10 `full` replicas.

| Variant | MiB after 30 s | After 240 s |
|---|---|---|
| Before, two runs | 14.4, 16.5 | 30.3, 23.9 |
| jemalloc, preloaded, with a decay of 2 s | 20.6 | 23.4, with a peak of 40 |
| Fixed thresholds alone: mapping 256 KiB, trimming 512 KiB | 16.1 | 21.7 |
| 4 arenas alone | 17.7 | 18.6 |
| 4 arenas, those thresholds and the new stream buffers | 9.0 | 14.2 |
| **4 arenas, thresholds of 1 and 2 MiB, and the new stream buffers** | 10.3 | 17.6 |

The variants were settings of the environment, so they have no commits. The buffers were not measured alone.

- jemalloc starts about 5 MiB higher in each agent and adds a C build, for no better result.
- The low thresholds gave the least memory, but every buffer for a compressed chunk would be a fresh mapping, and
  page faults are part of the freeze. That cost was not measured. With 1 and 2 MiB a burst reuses memory as before,
  and the free ends are bounded by 2 MiB for each arena.
- An agent has two arenas for each shard and two more. A shard may therefore share an arena with a transfer. It
  allocates rarely; the effect on latency could not be measured on this machine.
- The capacity of a stream buffer is a power of two, and falls every 64 compactions to what they needed. The
  rounding uses about 10% more heap in a match that has never stalled, but the holes fit other buffers.

`steady --matches 10 --cpu 0 --duration 840`, old and new at the same time, in MiB for the four agents:

| Minute | 1 | 2 | 4 | 6 | 8 | 10 | 12 | 14 |
|---|---|---|---|---|---|---|---|---|
| Anonymous, before | 32.5 | 38.3 | 40.8 | 45.3 | 48.3 | 49.2 | 50.0 | 50.9 |
| Anonymous, after | 27.5 | 30.1 | 33.7 | 34.9 | 32.0 | 33.2 | 34.7 | 37.5 |
| In use, before | 17.1 | 19.6 | 20.7 | 21.9 | 22.2 | 22.2 | 22.9 | 23.5 |
| In use, after | 18.7 | 20.0 | 22.9 | 23.6 | 20.2 | 21.0 | 22.6 | 25.5 |

Before, memory only rose. Now it also falls, and follows the stalls: the machine was busiest in the last minutes.
The growth target of the report, 0.1 MiB for each replica, was missed in both runs: 0.29 before and 0.18 after.

A second run of 7 minutes went from 34.7 to 37.0 MiB of proportional set size, which is 0.10 MiB for each replica.

## No leak under failures

heaptrack followed the agent that never fails in `soak --profile skewed --matches 12 --hosts 4 --duration 420
--interval 45`. Its live allocations were 6.4 MiB after 110 s and 5.4 MiB after 380 s. The call site that grew most
was the list of ended sessions, from 47 to 164 KiB. The anonymous memory of that agent still rose from 13.5 to 20 MiB,
which includes the tables of heaptrack, 3.1 MiB at the ends of arenas and 3.4 MiB of holes. Without heaptrack, with 20
skewed matches and 8 failures in 14 minutes, it rose from 8.7 to 13.4 MiB, and the five agents from 49 to 59 MiB.
These runs are too short to show the plateau under failures.

## What still rises

These keep their largest size, and each has a bound:

| Memory | Size |
|---|---|
| The queues of unacknowledged packets, held changes and log bytes | About 0.2 MiB for a `full` primary after a stall of a second, by calculation |
| The ended sessions of a match | 1,024 entries |
| The free ends of the arenas | 2 MiB each |

## The report

A restarted host hides a leak in any total. `soak` and `steady` now print a table over time that also follows the
agent that never fails, with its load, and the replicas that have kept their process from the start.

## Disk

A host uses 10 MiB for its content cache and log, constant over 14 minutes. A failure adds some tens of KiB to the
logs of its partners. Console output has a quota. A recording is off by default and has none: that of a `full` match
grows by 76 kB/s, or 274 MB an hour, on each of the three hosts of the match, until `retention` removes it.
