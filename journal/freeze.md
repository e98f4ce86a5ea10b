# The freeze at a failover

All runs are on one 32-core EPYC VM that compilers and other benchmarks held at a load average of 40 to 180, with the
checker on. Runs of two versions alternate, and every run is listed. Small differences mean nothing at that load.

## Staged matches sent whole snapshots

`bench failover --concentrate` on a busy machine seeded 5 to 7 MiB on average, where 2 MiB had changed. My guesses from
reading the code were all about false suspicions. The logs showed something else: 35 attempts in 200 failovers ended with
"the transfer failed", and no transfer had reported an error. The receiver queued the new replica for its shard and replied
at once. A busy shard read the first log datagram before its mailbox, and answered `Gone`. The seeder then excluded the
host of its spare. The reply now waits for the shard.

`bench failover --concentrate --matches 100 --players 8 --input-rate 100 --failures 1`, at a load average of 120 to 180.
"After" has all changes of this entry:

| | Mean seeded MiB | p50 in ms | p99 in ms | Longest in ms |
|---|---|---|---|---|
| Before | 3.3, 6.0, 4.2 | 326, 241, 229 | 1,099, 1,122, 740 | 1,283, 1,602, 966 |
| After | 2.1, 2.1, 2.1 | 194, 210, 187 | 270, 247, 242 | 284, 253, 247 |

The guesses were real defects too. None showed in those logs, so their gain is not measured:

| Defect | Now |
|---|---|
| A suspicion took the process out of the pool. A pass or a second attempt that overtook the dismissal started an empty one | The pages go on the suspicion, and the replica starts on the decision. This costs one round trip when the pages arrive first |
| A dismissed candidate expired after 5 s, and refreshes are up to 16 s apart | It keeps the lifetime of a staged spare |
| A seeding displaced a refresh, and the primary dropped the spare | The host gets a second pass |
| A host that counted as failed for a moment lost its spares | It has 300 ms, for which restaging waited anyway |
| A pause of the host ran out the timeout of a call on a spare | The timeout counts polls |

The opposite defect kept the target of an abandoned start for 48 s. A process that was never staged now lives 5 s.

## Whole snapshots

The source copied the whole snapshot into fresh pages of the agent, and then one chunk at a time was encrypted, decrypted
and loaded. Time to seed the first backup of one `large` match (256 MiB), on two cores that other work shared:

| Version | ms |
|---|---|
| Buffered, in series | 1,418, 931, 1,100 |
| Streamed through reused buffers; a chunk loads while the next arrives | 752, 747, 797 |
| Also 64 KiB reads and 256 KiB writes beneath TLS, where rustls reads 4 KiB | 725, 695, 695 |

Streaming holds the source process until the link has taken its pages, so the queue stays long for a suspicion (16 MiB) and
for a migration. The profile is now flat, at about 3 ms of CPU per MiB over all four processes: 19% Unix sockets, 18% fresh
pages of the target, 17% TCP, 7% AES. The floor is the fresh pages, AES and TCP, so under half of today's cost. A shared
memory window would save about a sixth and was not built.

This did not solve the case that prompted it. With five hosts, etcd, the bots and six `skewed` matches all on two cores, a
double death sends up to 627 MiB of whole snapshots, and the largest match resumes last:

| `taskset` on two cores, `bench faults --hosts 5 --matches 6 --seed 1` | Longest freeze in ms |
|---|---|
| Before, `--kinds double-death` | 2,998, 2,474, 2,938 |
| After, at the same time on two other cores | 1,193, 2,893, 2,453; later 2,756 |
| Before, among the twelve kinds of the cluster test | 3,800 |
| After, the same, at a load average of 80, 145 and 120 | 3,076, 3,789, 3,422: P5 is violated |

In the last 1.2 s of the 2,756 ms run the transfer had under half of the two cores. The ticks of the matches that had resumed
took over a quarter, etcd 10%, the bots 8% and the shards 7%. What remains to try is the shared memory window, huge pages in
the target, and a lower scheduling priority for match processes while their host seeds. [failover-cpu.md](failover-cpu.md)
continues from here.

A drain of 12 `skewed` matches (`--players 4 --input-rate 100`) had longest freezes of 493, 194 and 148 ms before, and 127,
107 and 134 ms after. One further run after, with two drains, had 521 ms.

## Timeouts that used up P5

| Fault | Cause | Change | Longest freeze |
|---|---|---|---|
| Stopped spare, then a death | A 1.5 s timeout, then a whole snapshot | A process that two polls find stopped is dropped, after 80 ms | 2,999 ms before; 618 and 631 ms after, with matches of at most 128 MiB |
| Players cannot reach the primary | 1 s of silence, and 1.5 s of reports | 0.75 s of reports, and none count in the first second of an epoch | 2,970 ms before; 2,063, 2,804, 2,535, 2,398, 2,090 and 3,289 ms after. In the last, the takeover came after 2.5 s, and the rest is unexplained. P5 held, since it counts from the end of a partition |

## Shortest first lost

With fair sharing, all matches of a survivor resume near the end. Commit 23bdd5e lets the two seedings with the fewest
remaining bytes send. `bench failover --concentrate --link-rate 840 --players 2 --input-rate 60 --failures 1`, with ten
`full` matches for each survivor; median and longest freeze in ms:

| Order | `--hosts 5 --matches 40` | `--hosts 7 --matches 60` |
|---|---|---|
| Fair | 323, 395; 357, 434; 348, 422 | 351, 438; 302, 372 |
| Shortest two | 328, 493; 288, 424; 323, 470 | 302, 435; 275, 406 |
| Shortest four | | 320, 542; 377, 492 |

I expected the median to fall by a third and the maximum to stay. The median fell by a tenth and the maximum rose by as
much. Every survivor also receives, so the probable cause is that senders choose the same target and leave other links
idle. The targets bound the tail, so the order was removed.

## Refreshing a large spare

The interval kept each match to 512 KiB/s of staging, so a large match with a moving region waited 16 s and had the most to
send. Such pages are sent about once whatever the interval. The budget is now 1/64 of the match per second if that is more.
`bench failover --profile skewed --matches 3 --link-rate 840 --players 2 --input-rate 60 --failures 2 --match-age 22
--interval 18`:

| Budget | Longest freeze in ms |
|---|---|
| 512 KiB/s | 492, 485, 562 |
| By size | 301, 287, 269 |

Intervals below 4 s were not tried. The active region of 8 MiB is the floor, and a page that changes once a second stops
counting as hot when passes are closer than that, so `large` would stage 8 MiB/s for nothing.

## Staging filled the queues

On separate machines, first passes delayed unaffected matches. `--link-rate` did not show it, because it limits the sender,
whose kernel keeps its own queue short. With only the receiving side limited, to 400 Mbit/s with a 200 ms queue (a temporary
edit), and 12 `full` matches on 6 hosts:

| Send buffer of a staging link | Longest gap of unaffected matches in ms | Staged again in s |
|---|---|---|
| 4 MiB | 100, 55, 66 | 4.3, 4.2, 3.6 |
| 128 KiB | 45, 53, 46 | 3.5, 3.5, 4.2 |

The price is a limit of about 128 KiB a round trip for each of the three passes of a host. Seeding has no such bound: the
default `net.core.wmem_max` would make it too small for a whole snapshot on a long path.

## Key exchange

A profile of 80 simultaneous seedings had 3% of all samples in one P-384 routine, although the certificates are P-256. The
`ring` provider prefers P-384 for the key exchange, and a survivor has only one idle link to each partner. Links now use
X25519. The routine left the top of the profile; the effect on the freeze is below the noise.

## Not built

- **Changed lines instead of pages.** Only the spare has the old content, so this needs another round trip with line hashes.
  It cannot help the reference game, which rewrites whole pages. The test servers need little: in three failovers each, Go
  seeded 42 to 48 KB and froze 104 to 108 ms, Node 1.7 to 2.0 MB and 115 to 159 ms, Java 1.6 to 2.1 MB and 114 to 128 ms,
  by the agents' reports. A server with a large, sparsely written heap would gain, and none was measured.
- **An earlier start.** Suspicion at 40 ms instead of 60 would gain 20 ms on a saturated link. Every 50 ms stall would then
  send a delta of every match of the pair, and the false suspicions at 70% CPU would rise from 0 to about 21 in 10 minutes
  (see failure-detection.md).
- **No ticks while seeding.** Three ticks of a `full` match cost a few percent of its seeding.
