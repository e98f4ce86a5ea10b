# Files that two executions agree on

**Problem.** Output is verified before its release, but a written file reaches no output. A tester changed one byte of a file in the memory of one member of four, and `match files` of the
running match returned it (SF1). The files of an abort came from one member too. Seed 99693 also reported files of a later step than the output (RS1).

## A running match

| Option | Result |
|---|---|
| **Export on one member, and compare with the hash of a second** | Chosen. Equal archives are right whatever their steps are, so the first attempt holds no process. If they differ, both members stop after the first record at or after an agreed match time. The log determines that record, so no message is needed within the hold, and both export in parallel |
| Wait for a whole pass of memory digests after the export | Unsound: damage that is overwritten before the scan reaches it is missed. It also takes as long as the scan |
| A hash of the files in the verified output of a step | Every member would hash all files within a step, for seconds if they are large |
| Hold the second member, export from the first, and then advance the second to that step | No clock, but the second stays held across three messages and two exports, and counts as stalled after 1 s |
| Agree on a step number | The rate of steps varies too much to name one that is near and not yet run |

An attempt that ends at different steps is repeated with a later time. Different files of one step move the request to the next member, and then to the next exporter.
Two members that disagree give an error. An uncertified copy takes no part, since it agrees with its source.

A lazy follower ran the record of a hold up to 540 ms late, so the timeout of a hold was first raised from 300 to 700 ms. A hold now makes its batches due. In the test cluster of the quorum module, that lowers the longest lag of a follower
from between 210 and 320 ms to 130 ms at most. The timeout stays, since only an idle program or a stall reaches it.

The price is a second export, and a second attempt for files that change in every tick. Files above 32 MiB need a temporary copy of the process on two hosts.
Seconds for `match files` with four members, in three alternating runs on a loaded machine, a debug build against the release build of `fea19856`:

| Files | `fea19856` | Now |
|---|---|---|
| 1 KB, constant | 0.03 to 0.07 | 0.07 to 0.08 |
| 1 KB, changing in every tick | 0.03 to 0.05 | 0.26 to 0.34 |
| 100 MiB, constant | 0.78 to 1.08 | 0.79 to 1.14 |
| 100 MiB, changing in every tick | 0.94 to 1.09 | 1.52 to 1.81 |

## An abort

A `Stop` now names its step and output digest. Each member that has those records runs them after the end and exports, and the majority rule of an exit applies.
A match is aborted because it is frozen, so a second member often does not exist. Refusing the files would lose data that cannot be replaced. They are served, and the manifest marks them as unverified.
The same mark covers an exit after which only one member has exported. The manifest waits up to 3 s after the end for a member that has yet to begin its export.

## RS1

The first guess was that the export ran ahead of the output. In seed 99693 it does not: the record of a forced stop has only a lower bound on the length of the output, the reconciler takes the
length that comes with the files, and the checker had compared the files with the bound. It now checks each export: the process is idle, has run all released steps, and has printed exactly the reported bytes.

That check found the opposite fault. A forced stop can name a claimant that has never sealed, whose process is behind the released steps. It now runs its log up to the last digest entry first.

The *log* of a claimant can lack released steps too, and that of a [deferred follower](shard-wake-ups.md) nearly always does. Isolated members took over in turn, and the last one named the one before it.
A follower now takes over for a stop only while it hears another member, so the record keeps naming the last primary that could seal.

What remains is a claimant that loses that member between claim and seal, while another isolated member records the stop or claims in turn. I had thought that it takes two claimants, and the model showed
that one suffices (`stop_after_an_interrupted_seal_can_lack_released_steps`). The member that records the end cannot know which log is the latest. The reconciler could,
if each member exported with the end of its log, but the output of a deposed primary may fork from that of the others. The files are marked as unverified.
