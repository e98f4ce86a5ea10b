# Hung, full and read-only disks

## Problem

With the state disk of its primary frozen, a match that opened a new file stopped for good, and stayed `protected`. Only an error moved a match, after 500 ms, and a
hung call returns none. A backup had 60 s to fetch content, and each failed attempt counted as progress.

Reading the code for the same kind found more waits without a limit:

| Wait | Fix |
|---|---|
| The cache held its lock during a rename, so one frozen copy blocked every lookup, on the workers that carry claims | Lookups use a lock that is never held during I/O |
| One thread opened content for all processes | The cache keeps its entries open. Beyond 4,096, an open gets a thread of its own |
| File calls shared the blocking pool with snapshots | A separate, bounded pool |
| Dropping a partial file unlinked it, on whichever thread cancelled the transfer | The file never leaves its blocking thread |
| Every thread wrote its own log lines | One writer with a bounded queue |
| A live export held the process while it wrote | A bounded queue, with a timeout |

The test with a full log pipe then found one that reading had missed. The self-test of a host printed its empty diagnostics, which takes the lock of standard error, so
the agent never became ready.

## Choices

**A deadline on progress, not on the whole call.** A first open of a large system file may take seconds on a healthy disk. A call that waits for another one inherits its
progress. The deadline is 250 ms where players wait, which leaves 250 ms of the 500 ms target for the failover, and is above the 200 ms for which Linux pauses a
writer of dirty pages. It counts polls of 25 ms, so a paused agent does not blame its disk.

**The member asks to be replaced; it does not end itself.** Failing the process would be simpler. But a fetch also fails because the primary has just died, and two disks can
stall at once, and either would then lose the match. The call also goes on after its deadline, so a slow disk withdraws the request when it answers.

**The probe does not sync.** The agent never syncs a file, and a sync on a busy disk takes seconds. A probe that synced would take working hosts out of placement. It has 5 s for the same reason.

**No fallback to memory.** Keeping content in a memfd when the disk fails would avoid the move, but the host cannot store console output either, and its memory is reserved for matches.

## Results

These are provisional: one or two runs of a development build, on a shared VM with a load average above 20. The disk is ext4 under `fsfreeze`, or a tmpfs that is full or read-only.

| Fault | Freeze |
|---|---|
| Any of the three, on either member; the match opens a declared file | 0.03 to 0.05 s, with no move |
| Hung, on either member; it opens a file of a system directory for the first time | 0.33 s |
| Full or read-only; the same | 0.03 to 0.04 s |
| The primary's host stops while the disk of the backup, the spare or both has been hung for 9 s | 0.11 to 0.13 s |

A process that reads a cached file whose pages are not in memory still waits in the kernel if the device hangs. That counts as a hung process.
