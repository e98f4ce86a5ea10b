# Replay or pages, the lag, and who feeds the spare

[spare-replay.md](spare-replay.md) built the replaying spare, and left these comparisons open.

## Replay against pages

One run of each, on four cores of a 32-core VM whose other cores were overloaded, so the times are provisional. The first four rows are from `bench cpu --io drain --duration 20`, and the
others from `scripts/measure_spare_modes.py --duration 20 --failures 2`, where cores are those of the spare's host. Each cell has replay first and pages second.

| Match | Cores of the primary | Of the spare | Its MiB | Pages in play, MiB/s | Sent after a failure, MiB | Freeze in ms |
|---|---|---|---|---|---|---|
| `full` | 0.01 | 0.008, 0.0002 | 34, 33 | 0, 0.09 | | |
| `skewed`, mean of 8 | 0.06 | 0.06, 0.001 | 88, 88 | 0, 1.4 | | |
| `heavy` | 0.37 | 0.36, 0.02 | 1,031, 1,029 | 0, 38 | 0, 151 to 171 | 69 to 82, 957 to 987 |
| `heavy --memory 2` | 0.35 | 0.35, 0.0001 | 7, 5 | 0, 0.003 | | |
| Go | 0.09 | 0.07, 0.02 | 159, 145 | 0, 0.5 | 0, 14 to 21 | 83 to 92, 219 to 289 |
| Node | 0.34 | 0.29, 0.05 | 458, 293 | 0, 1.5 | 0, 25 to 74 | 69 to 70, 411 to 667 |
| Java | 0.14 | 0.09, 0.03 | 220, 191 | 0, 0.7 | 0, 16 to 21 | 71 to 80, 274 to 282 |

[spare-replay.md](spare-replay.md#results) has the freezes of `full` and `skewed`. The three servers keep 400,000 entities and replace 2,000 a tick. A collector cycles through its
allocation space, so a failover sends 14 MiB or more although only 5 MiB of entities change. Pages miss T3 on all three, even on loopback. Their traffic in play is low only because pages
that always change are skipped. Pages win in one row: much computation and few writes. So both modes stay.

### The regression of pages on `heavy`

A failover sent 510 to 556 MiB, against 149 to 159 MiB in `39055b7`. I first suspected the idle priority of the pass, but the passes of both builds took about 5 s. The release timed the first
refresh from the start of the first pass, so it began at once. The move of that policy into the core had lost this, and the spare waited 3 to 4 s more. `9b85340` restores it:

| `failover --profile heavy --matches 1 --failures 4 --players 8 --input-rate 250 --seed 1` | `39055b7` | Before | After |
|---|---|---|---|
| MiB sent | 149 to 159 | 510 to 556 | 151 to 171 |
| Freeze in ms | 840 to 904 | 1,647 to 1,718 | 957 to 987 |

These failures come 2 s after staging, which flatters pages in all three columns. Later refreshes are 16 s apart, and `heavy` rewrites all its pages in 10 s.

## `auto`

It chose replay for `full`, `skewed`, `heavy`, Go, Node and Java, and pages for `heavy --memory 2`, whose spare stopped running after two measurements. That is the best mode in each row.

It could still break P5. Nothing bounded how many such matches one survivor repairs, and a match with a rare burst of writes returned to pages after each burst.

| Option | Verdict |
|---|---|
| `auto` always replays | P5 holds without a condition, but a match that computes much always pays a third execution |
| Pages only while the whole memory of such matches fits a budget of the host | Four matches of 32 MiB would fill a budget that is safe at 1 Gbit/s, and a match can still grow between two measurements |
| A consistent base on the spare, and the log since then as a second way to catch up | Not built. It needs a snapshot at every refresh, and up to 16 s of replay |
| **A budget of 16 MiB of written bytes a host, a size limit of 256 MiB, and no return after a burst** (`eed8e9c`) | Chosen |

What remains is the first burst of a match that has had pages, followed within seconds by a failure, when the burst is more than the link carries in 3 s. `docs/guarantees.md` states it.
The budget and the burst rule have unit tests, and were not run with many real matches.

## Lag and feeder

An idle 32-core VM ran the four variants side by side on 8 cores each, three times, from one `dev` build in which the environment selected the variant. The loads were
`cpu --io drain --matches 16`, and `failover` with 20 `full`, 24 `skewed` and 2 `heavy` matches. Go is one match of the script above. Times are in ms, and the ranges span the three runs.

| | 25 ms (`9efe414`) | **100 ms** | 400 ms (`fc14c12`) | 100 ms, from the backup (`de1a66b`) |
|---|---|---|---|---|
| Cores of replicas and agents, `full` | 1.12 to 1.22 | 1.05 to 1.10 | 0.98 to 1.11 | 1.03 to 1.16 |
| Of those, the spares | 0.126 to 0.140 | 0.108 to 0.114 | 0.083 to 0.091 | 0.099 to 0.108 |
| Cores of the spare's host, Go | 0.070 to 0.077 | 0.066 to 0.070 | 0.061 to 0.068 | 0.064 to 0.068 |
| Freeze p99, `full` | 90 to 96 | 91 to 94 | 90 to 97 | 89 to 94 |
| `skewed` | 88 to 99 | 87 to 92 | 86 to 89 | 86 to 93 |
| `heavy` | 64 to 92 | 86 to 100 | 85 to 113 | 81 to 93 |
| Go, worst | 54 to 106 | 60 to 107 | 60 to 90 | 78 to 105 |
| Catching up after detection, `full`, p99 | 0.9 to 1.9 | 0.8 to 1.3 | 1.3 to 4.4 | 0.9 to 2.6 |
| Most KiB sent after a failure, `full` | 10 | 8 | 22 | 24 |

Memory did not differ. The freeze does not either: the catching up overlaps the timeout, and a batch of an expensive match shrinks to 8 ms of work whatever the limit.

**The lag stays at 100 ms.** 25 ms costs 6 to 10% more CPU for nothing. 400 ms saves up to 7%, which T9 could use. But it nearly triples the bytes that all matches of a survivor send at once, and
added up to 3 ms after detection with only 20 matches on loopback, where T2 allows 15 ms for 300. A spare that hangs is also noticed only after its next batch. With slow links or 300 matches it was not measured.

**The primary keeps feeding.** The backup has less other work, and in a takeover it would already be attached to the spare. Neither shows: the sum of the CPU and the freeze are equal. The primary decides
about spares, and without batches of its own it notices a stalled or drifted spare late or never. The variant passed 20,000 seeds, and failed five named scenarios, three of them about such spares.
