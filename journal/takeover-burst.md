# The burst after the death of a full host

## Problem

`failover --concentrate --matches 300 --players 8 --input-rate 250 --arbiter etcd` gave a p99 of 93 to 98 ms for matches that lose their primary, against a target of 70, and 59 to 66 ms
for those that lose a follower, against 45. With 20 matches the maximum is 65 ms. Some fourth copies were also missing after 15 s, where release 0.2.0 had its copies back in 6 to 7 s.

All figures are from release builds on an otherwise idle VM with 32 AMD EPYC cores, which 25 hosts, the bots and three members of etcd share.
[`trace_burst.patch`](probes/trace_burst.patch) applies to `b1b8f290`. It records every advance of a replica, and has each option below behind a letter of `UNDERSTUDY_VARIANT`.
Its script `trace_burst.py` runs one failure and prints the stages.

## Where the time goes

Each stage of the 150 takeovers, in ms: the median, 90% and the last. The floor is computed for the first two rows, and otherwise is the median with half the matches. Each column is one failure.

| Stage | Floor | Before | After | The match waits for |
|---|---|---|---|---|
| From the failure until the host is overdue | 7 to 12 | 9.0, 10.7, 12.5 | 9.2, 10.0, 11.7 | A timer: 12 ms after the last heartbeat |
| Probe and poll | 8 | 8.6, 11.9, 14.6 | 9.0, 10.9, 12.7 | A timer, then a core |
| Collection of the claims | 0.1 | 0.2, 0.9, 1.7 | 0.4, 1.0, 2.7 | The other backups of its host |
| etcd | 8.0 | **13, 20, 22** | 7.3, 8.9, 18.5 | One round trip; before, mostly two |
| From the answer to the shard | 0.3 | 0.6, 2.3, 4.4 | 0.6, 3.1, 4.4 | A core |
| Seal | 0.9 | 1.7, 6.0, 8.5 | 2.6, 6.4, 9.0 | A core for each of three shards |
| First step | 0.8 | 1.1, 4.7, 9.0 | 1.5, 6.4, 14.3 | A core for the process |
| First commit | 0.8 | 2.7, 7.1, 13.3 | 3.8, 6.8, 9.5 | A core for each of three shards, and for the verifier |
| **From the failure to the first update** | 26 to 31 | 39, 47, 52 | 36, 44, 49 | |
| Freeze, which adds up to 33 ms since the last tick | 59 to 64 at most | 61, 73, 83 | 56, 70, 80 | |

"After" has the options `acdefgi`. No lease was waited for. The cores in use, from `perf` before the changes:

| ms after the failure | Before it | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|---|
| Idle | 18 | 18 | 3 | 5 | 2 | 7 | 17 |
| Match processes | 7 | 6 | **18** | 6 | 7 | 6 | 4 |
| Shards | 4 | 5 | 7 | **12** | **10** | **12** | 7 |
| Arbiter clients and other workers | 1 | 0 | 1 | 3 | 5 | 2 | 0 |
| etcd | 0 | 0 | 2 | 3 | 4 | 1 | 1 |
| Share of the time for which a shard waits for a core | 6% | 15% | 54% | 24% | 41% | 38% | 16% |

The machine is saturated for 40 ms. First 300 lazy followers catch up, which takes 120 ms of CPU, and then the takeovers take about 2 ms each in shards and workers.
The profile of the shards is flat, but for a sixth in the kernel's wake-ups. The last matches were last because their claim took a second round trip, or because a thread waited for a core.

**A match that loses only its backup** is late by 3 ms at the floor: the timeout of 2 ms for the verifier, and the catch-up of a lazy follower. Its longest gap was 37, 45 and 51 ms, and mostly ended
20 to 50 ms after the failure. So the rest is the wait for cores that the takeovers of other matches use.

## Options

Three failures each, in turn, with `--memory 1`. The first failure of the first row was also the first of its VM.

| Option | etcd, 90% | From overdue to the first update, 90% | Longest gap without the backup | Kept |
|---|---|---|---|---|
| None | 54, 22, 24 | 69, 34, 37 | 63, 46, 51 | |
| `a`: a claim waits for the backups whose probe expires within 2 ms, and backups advance first | **11, 12, 11** | **35, 25, 27** | 57, 47, 46 | Yes |
| `b`: the last lazy follower does not catch up for an early takeover | 23, 16, 25 | 46, 29, 37 | 50, 45, 47 | Yes |
| `cf`: lazy followers poll once; a change of rank does not read the memory counters | 15, 23, 12 | 48, 40, 25 | 48, 45, 46 | Yes |
| `de`: time slices of 100 µs for shards and workers | 19, 24, 23 | 41, 40, 40 | 56, 48, 46 | No |
| `i`: a primary replaces a backup whose host is overdue, before its next tick | 25, 15, 24 | 43, 29, 38 | 50, 50, 50 | No |
| All but `b` | 8, 8, 13 | 29, 25, 27 | 49, 54, 43 | |
| All | 10, 12, 9 | 27, 29, 24 | **42, 43, 42** | |

**Only `a` gains more than the noise by itself.** The collector waited for backups with a verdict, but an early verdict leads to its claim in the same call, so it never waited. The first two claims of a host left alone
and filled both requests that may be in flight. The others took a second round trip.

`b` and `cf` remove work, which shows only once the burst is shorter. The polls of a takeover fall from about 60 messages to 28 (computed). `c` also omitted the polls of a backup whose claim is in flight. That saves one round,
and hides a later epoch from a backup without the arbiter, so I left it out. The price of `b` is a catch-up within the freeze if the first lazy follower is slow without being overdue.

I had expected most from `de`, since shards wait for a core half of the time. They probably wait mostly for each other. `i` moves the catch-up into the 10 ms in which all others catch up.

## The fourth copies

The suspicion was that a host above 60% of its CPU takes no fourth copy. No host refused one in any run. The cause was the queue:

- The copy that replaces a lost member is a fourth one, and a host sends only two of those at a time.
- The pacer takes a slow handoff between threads for saturation. At idle priority handoffs are slow even with half of the cores idle, so a pass of 0.1 s of CPU paused for its whole bound of 2 s.
- A survivor has 12 copies to send at the median, and up to 24. They are requested 3 to 6 s after the failure, since a silent member may return.

A pass at idle priority now multiplies its pauses by the share of the queued transfers that run. A single copy is paced as before, and so is any pass at normal priority.

| Seconds: median, 90%, last | In the queue | Pass | Delivered, after the failure | All matches complete |
|---|---|---|---|---|
| Before, first failure of the VM | 3.3, 7.3, 9.9 | 1.9, 2.1, 2.3 | 9.6, 14.5, 16.3 | 15.8 |
| Before | 2.2, 4.9, 6.9 | 1.2, 2.0, 2.0 | 7.9, 11.2, 13.3 | 13.8 |
| After, first failure of the VM with this memory | 2.1, 4.7, 6.5 | 1.2, 1.8, 2.5 | 8.9, 12.2, 14.2 | 14.3 |
| After | 0.9, 1.8, 2.9 | 0.7, 1.3, 2.0 | 6.4, 8.4, 9.7 | 10.0 |

With `--memory 4` it is 6.4 s, which is the delay of the removal. The first use of 40 GiB in a VM is slow for all threads, probably since the hypervisor maps the pages then. The longest gap of a match
during the copies was 46 to 48 ms at the median in those runs, and 38 to 40 ms in the others.

## Against release 0.2.0

`786423c2` and `fea19856` ran three times in turn, with two failures each and the same bots. The figures are the p50, p99 and maximum in ms.

| Load | Build | Lost the primary | Lost a follower | Copies back, s |
|---|---|---|---|---|
| 300 matches of 8 players, six failures | Release | 81, 104, 109 | 82, 104, 106 | 4.9 to 6.8, for third copies |
| | New | 55, 78, 81 | 39, 63, 82 | 10.2 to 11.7 |
| The p99 of each failure | Release | 102, 105, 108, 104, 93, 102 | 100, 104, 105, 105, 92, 100 | |
| | New | 78, 74, 73, 71, 79, 78 | 49, 64, 53, 47, 49, 82 | |
| The first failure of the VM, not pooled | New | 82, 101, 102 | 47, 59, 75 | 14.4 |
| 100 matches of 64 players, two failures | Release | 73, 90, 91 | 74, 92, 93 | 2.8 |
| | New | 50, 67, 75 | 37, 43, 43 | 8.0, 8.4 |

- In the first 300 ms, the matches that lost a follower had a p99 of 45 to 49 ms. The rest came during the copies: two of six failures had a gap of 68 to 82 ms in several matches, and so had one of the release. I did not find its cause.
- The three new runs had 0, 2 and 9 reconfigurations without a fault, and those of the release none.
- After a pause of 2 s, the later gaps had a median of 45 to 47 ms and a p99 of 64 and 91 ms. The returned host grants a permit to catch up for each of the machine's 32 cores, which probably starves the other hosts.
  Fewer permits would only help where hosts share cores, and would miss T6 on a small host, so they stay.
- A run of the new build took 165 to 174 s, and one of the release 105 to 113 s. The later copies explain 11 s of that, and I did not time the starts.

## The oldest freezes first

The p99 belongs to the matches whose tick was due just at the failure, and they share the burst with matches that have missed nothing yet. [`late_tick_takeover.patch`](probes/late_tick_takeover.patch) lets a backup claim only 43 ms after
its last append, so that a quarter of the matches go first. I expected 65 to 70 ms. These are single failures in turn, with `--memory 1`, on a VM whose CPUs waited 2 to 20 s for their host in each run.

| Build | Freeze: p50, p99 | Detection: p50, p99 | Claim: p50, p99 |
|---|---|---|---|
| `31e70410` | 72, 98 | 54, 77 | 11, 14 |
| With the patch | 123, 171 | 43, 53 | 63, 117 |
| `31e70410` | 66, 89 | 38, 58 | 13, 20 |
| With the patch | 107, 131 | 79, 97 | 14, 21 |

**It is not kept.** Noise had raised the silence in the first and the last run, which the patch cannot help. In the second the claims were slow, perhaps because they no longer share requests. It would also cost a game of 60 Hz up to 23 ms.

`steady` on that VM had 4 reconfigurations in its 10 minutes, while its CPUs waited about 200 s. I did not record their triggers. T10 is already missed there, so I did not shorten the silence for T2.

## What stands in the way

| Obstacle | Measurement | Remedy, none of them built |
|---|---|---|
| The silence | 18 ms, and 24 to 54 ms in 7 of 34 failures, probably since the starts of the matches had just delayed heartbeats | None without more false takeovers |
| One commit of etcd | 7 to 10 ms | The record names the successor in advance, which seals at once and writes afterwards. Each change of the members or of the backup must first revoke that right at a quorum, and the backup changes without a claim today. It needs a new model |
| Seven wake-ups in a row after the claim, on a saturated machine | 6 to 8 ms at the median and 12 to 20 at 90%, against 3 | A survivor of a real fleet has cores of its own for its 6 takeovers. On one machine, the backup could run its previews and the overdue tick during the claim, which saves two of the seven at most, since the verifier must still run them |

Background work is not in the burst: statuses wait for 200 ms, and changes of members and copies for 3 s. The log writer took under one core for 10 ms.
