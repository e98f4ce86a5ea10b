# The pause for the snapshot of a new spare

## Problem

A replaying spare needs one consistent snapshot. Unaffected `large` matches had gaps of 80 ms, against 45 ms with page staging, and a `heavy` match had no spare for 22 s. Reading the code gave four causes:

- The process was suspended while it hashed all written pages and while the agent sent them, or copied them to fresh memory once the link made it wait. That was up to 16 MiB.
- Above 16 MiB a second process on the same host first received the whole match. A host without that memory paused for the whole delta.
- The pause began at a random phase of the tick.
- The agent announced a control request before it wrote it, and the process blocked in between. A staging thread has idle priority, and the process that it wakes preempts it.

## Options

| Design | Result |
|---|---|
| A second process with a whole copy (until `f43ae52`) | Twice the memory, and a pass over all of it. `heavy` was staged after 16.5 s where the buffer took 10.4 s, in one run each |
| `fork` in the match process | Not built. The sandbox would have to allow it, copying the page tables is a pause too, and each write until the end of the transfer copies a page inside a tick |
| Copy on write through faults | Not built. It has the same cost inside ticks, and every access of the runtime to guest memory would need a hook |
| **Converging passes into a buffer of the agent** (`f43ae52`), **and a pause just after a tick** (`3e5adc6`) | Below |

The agent hashes what it has copied, and so knows the manifest that the target will have. Each local pass compares with that manifest and write-protects all that it reads. The snapshot is the same comparison
once more, on a suspended process. The target sees an ordinary snapshot with each page once. A target that already holds most pages gets no pass over the link, which halves the traffic to a host that returns.

The passes of `heavy` copied 99,341, 32,083, 10,125, 5,167, 4,091 and 4,256 pages. They do not get below that, because one pass over 1 GiB takes three to four ticks.

## Results

These are from four cores of an overloaded 32-core VM, and provisional. The changes were not measured separately.

| Match | Pause in ms |
|---|---|
| `full`, 400 Mbit/s | 1.2 to 2.4 |
| `large`, 400 Mbit/s | 9 to 11 |
| `large`, loopback, six matches | 8 to 26 |
| `heavy`, loopback | 21 to 51 |

`failover --profile large --memory 64 --matches 6 --hosts 5 --failures 2 --link-rate 400` alternated three times. The longest gap of an unaffected match was 63, 75 and 43 ms before, and 54, 46 and 42 ms after.
`latency --profile large --memory 64 --disturbances staging` showed no difference beyond the noise: a p99 of 10, 17 and 13 ms before, and 15, 13 and 8 ms after.

With six whole `large` matches on loopback, the longest gaps of unaffected matches were 48, 46 and 66 ms before, and 54, 59 and 54 ms after, so these runs show no gain and did not reproduce the 80 ms.
A fourth run had 70 ms and a trace. There the gap at each of 13 pauses was at most 41 ms. The longer gaps fell elsewhere, several of them in different matches at once during the passes over the link, which points to
the shared cores. `large` writes 5 MiB of pages in every tick, so no pass makes its pause shorter than that.

With two `heavy` matches on 8 cores of an idle VM, all spares were ready after 12.8, 9.6 and 10.1 s.

## What remains

`heavy` has 21 ms between two ticks, so its pause still delays one tick. Three fifths of it are the listing, which visits all 262,144 pages for the checksum, and the rest is the copy of about 4,000 pages.
A checksum that is kept up to date, and a scan for written pages only, would make both the passes and the listing independent of the size of the match.

One run of the Node server had a gap of 539 ms while its spare was made. It also has gaps of 300 to 400 ms without any transfer, probably full collections, and I did not isolate this one.
