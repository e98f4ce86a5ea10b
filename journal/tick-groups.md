# The fixed cost of a tick

## Problem

A fleet of small VMs must carry 150 primaries and 150 backups of `small` a host. The game needs almost nothing, yet such a host
saturated 3 cores. On a 2-core VM with 50 of each, a tick cost 770 µs: the network tunnel took about 40 µs a packet, and two
thirds of the packets were log records and acknowledgements.

One tick of one waking match cost two datagrams between hosts, four wake-ups of shards and three of processes. The profile was
flat. Nearly every sample sat on the first access to a page, because a replica is cold after 33 ms. So the cost follows the
number of times that a replica is touched, and hardly the work that is done.

## Method

`bench cpu --profile small --matches 200 --io wake --runs 1 --duration 6` on 4 cores of a 32-core VM at a load of 50 to 120, in a
network namespace. Context switches are from `/proc/PID/task/*/schedstat` and datagrams from `/proc/net/snmp`. Times vary by 20%
between runs, so the CPU of the bots, which did not change, serves as the reference. Most rows are single runs.

| Version | Agents, cores | Processes, cores | Bots, cores | Switches of shards, processes /s | Datagrams between hosts /s |
|---|---|---|---|---|---|
| Before (`8a4e533`) | 1.46 | 1.70 | 0.29 | 9,900, 20,100 | 12,800 |
| Groups, shared datagrams, inputs that wait for the tick, priorities (`69e6a78`) | 0.99, 1.12 | 1.18, 1.27 | 0.29, 0.31 | 5,100, 13,400 | 3,000 |
| The same without address randomisation | 1.13, 1.12 | 1.11, 1.09 | 0.32, 0.32 | 4,800, 13,300 | 3,100 |
| Also deferred packets, prefetches and fewer memory digests (`1d29771`) | 0.82, 0.73 | 0.81, 0.74 | 0.29, 0.29 | 4,100, 13,100 | 2,600 |
| Also restarting rings, fewer refreshes, and the prefetches of the runtime | 0.63 | 0.54 | 0.29 | 3,500, 12,600 | 2,500 |

On 40 VMs of 3 cores, each with 150 primaries, 150 backups and 39 partners, `1d29771` kept about 2.1 cores busy.

## Changes

- **Tick groups.** Messages can share a datagram only if they exist at the same time. Delaying timers to a grid of 1 ms would
  spend half of T7, and with 24 partners it would merge almost nothing. Instead the virtual clock of a light match slews until its
  tick coincides with those of the others that have the same backup shard. That costs no latency once it has converged. With 300
  matches, the phases alone cut the datagrams between hosts from 8,200 to 4,600 a second and the switches of shards from 5,900 to
  2,700. The local CPU time did not change, since a loopback packet is cheap. The gain is on hosts where it is not.
- A group is limited to 1 ms of measured CPU time, and a `full` match joins none. With 40 `small` matches between two hosts,
  protection added 1.13 ms to ticks and 1.20 ms to replies at p99.
- The phase is a position within a nominal interval, a whole frequency or whole milliseconds. A measured interval would not do: an
  error of 1 ns moves the phase by 0.3 ms after three hours of uptime. A program whose intervals vary, such as 33, 33 and 34 ms, stays
  unaligned.
- **Shared datagrams.** The kernel steers a datagram as a whole, so the sender must know the shard count of the receiver. It is in
  the channel field of each datagram. A backup wakes the processes of one datagram, lets only the last one notify it, and
  acknowledges all together.
- **Inputs wait for the tick** if the program only collects them. The 20 ms window had given a waking game a second step a tick,
  only to notice an answer. The runtime now reports an update that precedes the tick within one step, and two steps a second remain
  for the reactions that this misses. The first answer after a quiet minute can be 35 ms late instead of 20 ms.
- **Deferred packets.** Each read of the player socket used to advance every replica that had a packet. For a steady UDP program,
  data packets now wait undecrypted for the tick. The round-trip estimate of a player grows by that wait, and a report of a lost
  update is seen up to a tick later. TCP is exempt, because its throughput follows the acknowledgements.
- **No address randomisation** for the runtime cut the CPU of the processes by 16%, relative to the bots, in two of two pairs.
  Presumably processes that run back to back now share the branch predictors; the VM has no counters to confirm it.
- **`SCHED_BATCH` and nice 5** keep a woken process from preempting the shard in the middle of a group, and hundreds of them from
  starving the heartbeats. Not timed alone.
- **Less periodic work.** A match in a group digests its memory every 4 s. A spare whose last pass was below 64 KiB is refreshed
  after 16 s: a pass of `small` moved 13 KiB, and cost 37 context switches and over 2 ms in the agents.
- **Rings restart** at their first byte when they are empty, so a step reuses the same lines.

## The cost in latency

The last member of a group waits for the others. `bench latency --profile small --matches 30 --ping-rate 1`, alternating, on 4 cores of a
machine at a load of 70 to 105, added these milliseconds to tick updates:

| Version | p50 | p99 |
|---|---|---|
| Before | 0.45, 0.54 | 1.26, 1.45 |
| After | 0.90, 0.90, 0.85 | 0.54, 2.03, 1.67, and 6.37 in a run before the series |

So groups cost 0.4 ms at the median, and two of four runs missed T7. The p99 needs a quiet machine. `MAX_GROUP_COST` trades it against
datagrams. `full` matches, which join no group, had 1.30 ms for ticks and 4.37 ms for replies in one run.

One fault run needed 16.9 s until all matches were staged again. Probably a dead spare was noticed only at its next refresh.

## Not done

- Heartbeats still use datagrams of their own: 1,200 a second each way with 24 partners.
- The memory monitor reads `/proc/PID/status` of every process each second, which is 2% of such a host's CPU.
- The simulator runs the new input rule, but sets no tick phase and defers no packet. Only cluster tests and fault runs cover those.
