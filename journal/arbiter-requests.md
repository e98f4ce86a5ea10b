# What a fleet asks of etcd

## Problem

On 400 hosts each etcd leader served 5,000 reads a second before any failure ([the run](where-the-time-goes.md)), and nobody knew their sources. The [recovery](arbiter-recovery.md) had never run at size.

## Method

Real agents used four shards of etcd 3.4.23, each with one member. A proxy in front of them decoded each gRPC request, and counted requests, operations and response bytes by key prefix. It is not in the repository;
`scripts/fleet` shows the totals. The machine had a load average of 50 to 150, so the counts are reliable and the times are rough. "Before" is a release build of `303c32bb`, and "after" a `dev` build.
**Each count is from one run, and the figures for the full fleet are extrapolated:** 400 hosts, 60,000 running and 119,000 ended matches, and 33 starts and ends a second.

## The sources, before

Matches had four members, on 40 hosts, or on 200 for the idle rows. A request is one batch. etcd counts the two comparisons of its guard as reads too.

| Source | Shards 1 to 3 together | Shard 0 | Full fleet |
|---|---|---|---|
| Idle, for each host and second | 8.3 probes, 2.4 writes of the witness | 2.5 probes, 0.8 witnesses, 2.6 others | 1,350 requests a second in each shard, which etcd counts as 4,000 reads |
| Polls of hosts, liveness and pools | | 130 scans a second at any size, each with a check | 2.5 MB/s, which grows with the hosts |
| A start | 3 writes, 2 reads | 9.5 requests | 55 requests a second in each shard, 310 in shard 0 |
| An end | 4.7 writes, 20 reads, 21 KB | 11 requests | 270 in each shard, 370 in shard 0 |
| A takeover | The claim; one read 1 s later | 3 reads and 2 writes, in paced batches | 1,000 claims in each shard for a rack |
| A lost follower | About 3 single reads from 0.9 s on, and 2 paced writes | 1.4 reads and one write of the status | 9,000 reads in each shard for a rack, within about 6 s |
| A host that stays down | A scan of all records | A scan of all pointers, statuses and announcements | 1.3 KB a record: 240 MB every 30 s |
| A rack restarts with empty disks | Two such scans, and one or two of the pointers | The statuses and histories of the moves | 480 MB, and 185 MB for each scan of the pointers |
| The repair of a result with two copies | 5 reads and one write, 18 KB in all | 24 reads | No listing of the hosts remains of CR11. With four copies, the loss of one caused no repair |
| An agent restarts with its disk | 5 reads for each copy | 18 reads, with the scans | 620 copies took under 2 s. The fix of GR1 holds at that size |

The first and the fourth row explain the 5,000 reads. During the claims of a rack, little else is added: all other consequences come a second later.

## Changes

| Change | Before | After |
|---|---|---|
| **Probe a shard less often without a replica in it.** Idle requests for each host and second, 200 hosts | 16.6, of which 10.7 in shards 1 to 3 | 10.7 and 6.7 |
| The same: CPU of one of those shards | 0.30 to 0.31 cores | 0.24 to 0.25 |
| The same: one of those shards in the full fleet | 1,350 a second | About 720 |
| **Compare pointers by ranges of keys.** Bytes for each record | 1,030 | 290 |
| The same: round trips in sequence for 60,000 records of one shard, counted from the code | 1,080 | 150 |
| **Double the interval of the scan for lost matches,** up to 8 minutes, while [only one host is down](bugs/CF2-late-scan-for-losses.md) and nothing changes. Full fleet, counted | 8 MB/s | 0.5 MB/s |

The slower probes change nothing for a host with a replica in the shard, nor with a single shard. After an outage the validity has expired, so every host probes at once and detects a rollback as early as before.
An absence still begins 5 s after the last answer. **The effect on the latency of a claim was not measured.**

## The restore

Two set-ups each have one dimension of the full fleet. Both restore all four shards from snapshots that lack half of the ended matches.

- **Many hosts:** 200 agents, with 1,000 running and 1,000 ended matches.
- **Full hosts:** 8 agents with 150 primaries and 1,200 copies of results each. 392 further host records make them pace their requests as in a fleet of 400. Those hosts never report, so the figure is the time of the last report.

| Cause | Change |
|---|---|
| All four members read the record, then read it again to see that it was restored, and the followers offered it after 1 s | The primaries go first. A member that knows a revision of the new content reads nothing |
| The recovery of each shard ran the reconciler for every copy of a running match, with requests to all members | It skips the copies of members |
| [The holders of a lost record fenced each other](bugs/restorations-fence-each-other.md) | A restoration does not fence a pointer to its own shard |
| For 10 s, each poll of the hosts returned all of them, and was discarded | It is not sent. Not measured by itself |

| Many hosts, one run each | Before | With the first two changes and the ranges |
|---|---|---|
| A sample of 100 running matches is protected, in s; the script waits 2 | 5.0 | 3.0 |
| The first listing, in s; the floor is 10 | 20.3 | 11.3 |
| Reads of records, for each running match | 34 | 12 |
| Reads of pointers and statuses | 38 | 4 |
| Calls that timed out | 197 | 42 |
| Memory of shard 0, and of the others, in MiB; 204 to 236 and 154 to 178 when idle | 249; 188 to 200 | 240; 188 to 197 |

| Full hosts | Before | With the first two changes and the ranges | With all |
|---|---|---|---|
| Running matches are protected, in s | 1.7, 1.7, 1.0 | 1.5 | 1.5, 1.1, 1.3 |
| The last report, in s | 15.2, 23.2, 15.0 | 23.6 | 4.8, 5.0, 5.2 |
| Chunks of records that timed out | 77, 31, 89 | 102 | 0, 0, 0 |

With all changes, 3,600 records cost 30,000 to 35,000 operations and 15 to 17 MB. The full fleet has 50 times as many: about 450,000 operations and 200 MB in each shard.
**No run has had both dimensions,** so it is not shown that etcd serves those within the targets of 10 and 60 s.

LI3 passes with them: the first listing, 11 s after the restore, has all 30,000 ended matches, for 6 s of etcd's CPU. Its set-up takes 12 minutes on the loaded machine, which may explain two earlier timeouts.
LI1 passes too: etcd grows by 303 MiB and sends 189 MB.

## Rejected

| Option | Reason |
|---|---|
| Write the witness every 10 s in a shard without a replica. All 400 hosts write it every 2.5 s in each shard, which makes 160 proposals a second | A host that alone reaches a restored shard detects only the loss of its own writes. A snapshot of less than 10 s could then pass |
| Send the probes to a follower | Each still costs the leader a round of heartbeats, in the loop that also serves the claims. Reasoned |
| Pace the reads of a primary with a silent follower | A replica has one request in flight, so its urgent claim would wait behind that read |
| Delete `witnesses/NAME` with its host | A removed host that returns would declare a data loss. It is one empty key for each name of a host. `restored/` is no longer written |
| Drop one of the two reads of a record in each run of the reconciler | About 90 requests a second in a shard. The first read must restore an end before the second can record a loss |

## What stands in the way

The claim itself is unchanged. `measure claims --clients 133 --claims 1000 --matches 20000 --spread 40 --trials 6 --stop none,follower,leader` is one shard's share of a rack. On loopback and tmpfs it gave, in ms and in one run:

| Stopped | p50 | p99 |
|---|---|---|
| Nothing | 18 | 49 |
| A follower | 14 | 56 |
| The leader | 106 | 161 |

So a client leaves a dead leader as soon as the election of 100 to 200 ms has ended. The 1,654 ms of the large run were in shard 0, which [no longer has matches](where-the-time-goes.md#what-was-changed).
On 40 VMs a claim took 30 to 41 ms at the median, while the leaders were half idle and an fsync took 1 to 2 ms. A round trip took 7 ms at the median there, and the agent's threads waited for a core five times as long as they ran.
