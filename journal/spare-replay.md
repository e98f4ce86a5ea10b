# The spare replays the log

## Problem

A failover first sent the changed pages of each match to its spare: 2.1 MiB for a `full` match and 132 MiB for a `heavy` one. The stage
report showed that this was the freeze. With 300 matches on separate machines, seeding took 300 ms of a median of 465 ms, and a `heavy`
match froze for 757 ms on loopback. The log of the same match is 86 KiB/s. [spare-model.md](spare-model.md) has the model check, which came first.

## Options

| Design | Result |
|---|---|
| Page staging (`39055b7`, and still `--spare pages`) | Freeze grows with the matches, their memory and the link |
| **The spare replays committed records in batches** (`7efb935`) | 1 to 4 KiB sent after a failure; catching up takes 0.7 ms at the median |
| A spare that stores the log and acknowledges on receipt | Not built. The design's model loses a match after one crash, a false verdict and drift |
| Commit on whichever of two followers answers first | Not built. Every takeover would then need both followers |

The figures of both modes are in the last section.

## Decisions within the design

**Lag.** A batch is sent every 100 ms at most. A fixed interval would leave a `heavy` spare 36 ms of replay at a failure, so the
interval shrinks until a batch takes 8 ms. I did not measure other limits.

**Who feeds it.** The primary does, since it knows the commit point first. The backup starts to feed it when it suspects the primary, so
the catching up overlaps the rest of the timeout. Feeding by the backup at all times was not built.

**The takeover step is gone.** [takeover-step.md](takeover-step.md) ran the first tick during the claim. Rule 1 keeps that record from
the spare until the claim has named it, so the step could not commit any earlier. The simulator's scenario for it was replaced.

**A returning member** becomes the spare under a new identifier, if the hash chain shows that its records are a prefix of the log. With the
old identifier, messages of its former role that were still in flight would have applied to the new one.

**Moves are changes of role.** A drain makes a spare on the target, and then reconfigures as in a failure. The old spare stays until the new one is ready.

**`auto`** chooses pages from 25% of a core and up to 4 MiB of written pages. CPU alone would pick pages for
`heavy`, which is the match that page staging serves worst. The written pages are counted only for expensive matches, since the count is a scan.

## What the simulator found

It runs the same transfer policy as the agent now (`understudy_core::transfer`). These were my mistakes.

- A spare that a claim had made the backup, and that did not know it yet, dropped its pin on a `Follow` of the later epoch.
- A spare fetched file content from its dead leader.
- A demoted replica kept the clock state of a primary.
- The stall deadline was wrong for steps from before the retained history, and its doubling had no bound.
- A spare without a leader did not know which primary to offer itself to.
- A spare was "ready" before the step of its snapshot was committed, and a migration then waited for ever.
- A spare whose memory had drifted was kept.

## New spares must not delay ticks

The first measurement was a disappointment. On an idle 32-core VM, `failover --concentrate --matches 300 --failures 1` gave a p99 of 247, 306
and 223 ms, against 484, 301 and 284 for `39055b7`. The reconfigurations ended within about 100 ms of detection, so the longest gaps came
later. Every repaired match starts a new spare at once, and on one machine that is 9 GiB of copies. The bots themselves were 215 to 273 ms late.

The page passes of a replacement spare now run on threads with `SCHED_IDLE`, for up to 3 s, and then at normal priority so that a saturated host still gets its spares.

A replaying spare needs one consistent snapshot, for which the process pauses. For `heavy` that pause is the whole 100 MiB over the
link. Above 16 MiB of written pages the agent therefore first makes a copy on its own host, where passes converge, and sends the snapshot from that copy.

## Claims

The arbiter client has one request in flight. The first claim of a failure left alone, and the others of that host waited for a second
round trip. Claims now wait up to 4 ms for those that the host is still preparing.

These three changes are one commit, and were not measured separately.

## Results

The commands and all runs are in `docs/performance.md` of this commit. These are p99 in ms, on VMs of 8 cores. The middle column separates the two gains: it has the
50 ms timeout and the claim without a read, but still sends pages.

| Load | `39055b7` | `--spare pages` | Replay |
|---|---|---|---|
| 20 `full` matches, 1 Gbit/s | 498 to 516 | 487 | 98 to 103 |
| `large` | 137 to 144 | 134 | 87 to 90 |
| `skewed` | 138 to 152 | 151 | 94 to 97 |
| `heavy` | 1,118 | 1,800 | 89 |

The shorter timeout gains almost nothing by itself, because page staging hid its copy inside the longer one. Replay costs 0.008 cores a `full` match, and raised the
CPU ratio of a draining game from 2.8 to 3.3. Pages stay for matches whose third execution is expensive. I did not compare the modes on a garbage-collected server.

Not understood at that time; [spare-modes.md](spare-modes.md) and [spare-snapshot-pause.md](spare-snapshot-pause.md) explain the first two:

- `heavy` with `--spare pages` sent 550 MiB after a failure, against 180 to 230 MiB in `39055b7`. I suspect that the passes at idle priority leave it further behind.
- Unaffected `large` matches had gaps of 80 ms, against 45 ms before. I suspect the snapshot for a new spare, which page staging did not need.
- On separate machines the claim takes 31 ms at the median, and the first output of a primary that lost its backup another 15 ms. These are next.
