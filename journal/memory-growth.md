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

## What still rose after those changes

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

## Second investigation

In the hour-long soak at `82bf203`, the agent that never fails grew from 16.4 to 26 MiB at a constant load, and the
original replicas by 0.35 MiB each. `steady` grew by 0.17 MiB a replica.

A preloaded library kept a table of live blocks and their call sites outside the heap, and wrote it every 15 s with
`mallinfo2` and `smaps`. Unlike heaptrack, it compares the live bytes with what glibc counts as in use. All runs were
on 6 cores shared with builds, and each variant ran once unless a range is given.

| Name below | Command |
|---|---|
| Soak | `soak --profile skewed --matches 60 --hosts 5 --shards 1 --interval 8 --seed 1`. The agent that never fails holds 60 replicas from the third minute |
| Stalls | `steady --matches 10 --cpu 0 --duration 200 --failure-timeout 1 --seed 1`. After 112 s, each agent and then the bots get SIGSTOP for 0.3 s |

### Causes

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| **Thread caches of glibc** | In use less live rose from 0.8 to 4.1 MiB in 5 minutes of the soak. The agent kept 39 threads: staging gives each blocking thread work before it expires. `malloc_trim` does not see cached blocks | `glibc.malloc.tcache_max=320` | That difference stays at 0.9 MiB. The agent after 300 s: 26.7 to 23.8 MiB |
| Read buffers of links | 1.8 to 3.1 MiB with three partners | The buffer is freed when a read would block | 64 KiB for each end of an idle link |
| Tasks of waiting transfers | 64 KiB each, and 6 MiB at the peak after a failure | The TLS stream and the handshake are boxed | A link and the future that opens it take under 512 bytes, and 2,952 with the handshake inline. The task was not measured again |
| Queues of a replica | The stalls left 790 KiB live in an agent with 5 replicas | They are trimmed every 10 s | 130 KiB. With the link changes, growth in all processes fell from 0.28 to 0.17 MiB a replica |
| Shared rings | The stalls left 51 KiB for each replica | The agent frees their pages every 512 records | Growth in all processes fell from 0.17 to 0.11 MiB a replica |

The changes to links and queues together cut the peaks of live memory in the soak from 12 to 9 MiB, **but not the
resident size**: it was 26.7 MiB after 300 s with and without them. Only the limit on the caches lowered it.

| Rejected | Reason |
|---|---|
| One arena | The first guess was the free ends of arenas again. They were 0 to 2 MiB with no trend. One arena gave 25.6 instead of 26.7 MiB, and every shard would share a lock with all transfers |
| A short keep-alive for blocking threads | Not tried: a failover would have to start them |
| No thread cache | Not tried: a shard allocates tree nodes for its timers, and would take the lock of its arena each time |
| The tunable in the systemd unit | An agent that is started in another way would lack it. `mallopt` cannot set it, so the agent executes itself again |
| The process frees its own output ring | It would add `MADV_REMOVE` to the sandbox. The agent knows when both rings are empty |

### Before and after

`8e3454c` and all changes, at the same time and without the preloaded library. Every promise held.

| Soak of 900 s, 34 and 35 failures: MiB of the agent at minute | 3 | 4 | 6 | 8 | 10 | 12 | 13 | 15 |
|---|---|---|---|---|---|---|---|---|
| Before | 21.6 | 23.9 | 23.7 | 24.6 | 26.9 | 27.7 | 28.6 | 29.2 |
| After | 19.3 | 19.1 | 21.0 | 21.3 | 20.9 | 21.8 | 21.9 | 21.3 |

| Measure | Before | After |
|---|---|---|
| Stalls, MiB a replica: all processes, oldest agent | 0.28, 0.19 | 0.11, 0.08 |
| MiB a replica, `cpu --matches 12 --io drain --runs 1 --duration 20`, alternately | 2.08, 2.18, 2.08 | 1.92, 1.96, 1.92 |
| CPU ratio of those runs | 2.72, 3.01, 2.78 | 2.78, 3.23, 3.07 |
| CPU ratio with 4 matches, both versions at the same time | 3.36, 3.78, 3.48 | 3.30, 3.73, 3.37 |
| Freeze p99 in ms, `failover --hosts 4 --matches 12`, alternately | 148, 136, 171 | 146, 150, 159 |

The alternating runs suggested a cost in CPU, but the CPU of the unchanged bots moved with it, and simultaneous runs show
none. In a profile of the new agents and match processes, page faults are 0.09% and `madvise` 0.06%. Latency was not measured.

The stalls still miss the limit of 0.1 MiB. Half of what remains is the heap of the match process, 55 KiB. Its buffers
for records and inputs keep up to 64 KiB each.

### The original replicas

Most of their growth was an error of the metric. A process that has started the program maps 3,196 KiB of its files, and one
that was loaded from a snapshot 1,848 KiB. The original primaries of a host share the difference, 1.3 MiB, so the
proportional set size of each rises whenever another exits. That matches the constant total of 1.2 to 1.6 MiB while their
number fell from 30 to 4. The two quarters also averaged different sets of processes.

The report now compares each process with itself, and omits its share of the page cache. The limit and the quarters are
unchanged, and the figure for all processes still includes the page cache.

- The resident set size was tried first. It fell by 0.2 MiB in two runs at once while builds loaded the machine, probably by
  eviction of file pages, which would hide a leak.
- The old metric could hide growth too. In the 900 s soak it showed 0.000 MiB, and the new one shows 0.020, 0.030 and 0.039 MiB after 4, 8 and
  15 minutes. That is real and slowing. Its cause is unknown; the thread cache of the runtime is a guess.

The figures for agents also include a share of the executable: 2.5 MiB each while two benchmarks used the same file, and 4.0 MiB
for one with its own stripped copy. The `steady` run that missed had no gap above 63 ms, and grew in one step within about 20 s of the end of
another benchmark. That is the probable cause of its miss. Without stalls, the agents of `8e3454c` did not grow in 100 to 200 s.

## The hour at `ab71c95`

The soak of 500 matches passed all three growth checks. The agent that never fails went from 13.5 to 20.4 MiB, against 16.4 to 26.0 before. It used to level off after
34 minutes, and now rises by about 0.09 MiB a minute to the end, while its players rose by a third. The ended sessions of its 110 replicas are bounded by 9 MiB and would
fill at about that rate, but I did not check that they are the cause. In three alternating runs on an idle VM, the worst CPU ratio of a draining game was 2.43 to 2.59 with
these changes and 2.47 to 2.53 without.

## Fast bins

`tests/heap.rs` of the agent failed in 2 of 2,300 runs on a busy machine, with 10 and 11 MiB resident after the trim. glibc applies
the trim threshold to a secondary arena only in `free`. A small chunk in a fast bin can separate free blocks from the end of the
arena. `malloc_trim` then merges them all into that end, and releases only the end of the main arena. An idle agent keeps this memory.

A test that frees small chunks after 28 MiB of blocks kept the memory in 49 of 50 runs, and in none of 50 with `M_MXFAST` at 0,
which is now set. The thread cache still serves small allocations without a lock. The effect on CPU was not measured.

## An hour of fast churn

[K28](bugs/K28-memory-after-an-hour.md) has the figures at `92c286b`: the ended sessions level off, and each restart of a partner adds about 4 KiB up to a bound.
