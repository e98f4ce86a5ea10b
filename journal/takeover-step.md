# The first step of a takeover

## Problem

`bench failover --concentrate --matches 300` missed T2 by 10 to 40 ms, and the profile of a seeding was flat ([failover-cpu.md](failover-cpu.md)).
The report gave "first output" as 0.00 ms at the median, so I had not looked after the claim.

I then joined the longest gap of each match with its own reconfiguration, for 120 matches on 14 cores. The 13 worst had all lost their primary, and their
players got the first update 18 to 55 ms after output had resumed. A primary that has lost its backup holds ticks, and sends them at once. A promoted backup has
only an announcement to send. Its first tick must still run in two processes of low priority, which takes 2 ms on idle cores and several waits for a core
on busy ones. That step also had a memory digest, since the backup had never ordered one.

## Options

| Variant | Result |
|---|---|
| At most 2 or 4 seedings at a time on a host, takeovers first | p99 383 and 394 ms, or 366 and 441, against 328 and 709 without a limit, with 120 matches on a noisy machine. A seeding waits for two processes three times, and few seedings overlap few of those waits |
| **A backup runs its overdue timer once it has sent its claim** | p99 279, 302 and 274 ms, against 488, 311 and 287 |
| That, and the chunks for a lost backup wait for those of takeovers | 289, 304 and 279 ms. The tail then consists of lost backups |

The last two rows alternated with `43b3e9f` on an otherwise idle 32-core VM, with 300 matches. The 488 ms was the first run of that VM, and its longest gaps were
in restaging. A fourth round was starved by the hypervisor: 940 ms before, and no result within 60 s for either variant. The gain is about one claim, 15 ms, which is
within the spread of these runs; the simulator shows it exactly, as 153 against 173 ms for a step of 20 ms. The last variant is commit `cd86a13`, behind
environment variables. The first was not committed.

At `ab71c95`, three runs of five failures gave a p99 of 297, 288 and 295 ms. They alternated with single failures of `e7cdaa7`, which gave 428 (the first run of the VM), 320 and 312 ms.

## Why it is safe

A seal is never withdrawn, so a backup that has claimed either becomes the primary or retires. It accepts no further record and acknowledges nothing, so
the old primary never sees the step. The step follows all that the backup has acknowledged, and its output is held until the new epoch commits it. That is the position
of a sealed primary, which has always kept ticking. The model now lets any claimant append.

It is one step only. A claim can take seconds when the arbiter elects a leader, and a backup accepts no inputs, so further ticks would play without the players.

## Removed

`7efb935` removed this step. A spare that replays the log may not take it before the claim ([spare-replay.md](spare-replay.md)), so it could no longer commit any earlier.

It returned once a named spare could run it too: see [after-the-verdict.md](after-the-verdict.md).
