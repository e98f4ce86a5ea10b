# The CPU time of player sessions

## Problem

In profiles of a loaded agent, a quarter to a half of the samples were in the session code, on plain loads.
A host has 19,200 sessions and touches each only 60 times a second, so every access misses the cache, and the
cost is the number of dependent loads. Encryption needs about 0.3 µs per player and tick.

`cargo bench -p understudy-core --features benchmark --bench sessions` reproduces that working set without
system calls. The feature lets it commit without a backup, which is why it is off by default.

## Changes

Nanoseconds per player and tick (one update and one input), primary and backup together. Each row includes
the rows above it. Nine runs of each version, eight of them alternating or side by side, on a busy 32-core VM:

| Version | Best | Median | Worst |
|---|---|---|---|
| B-trees of boxed sessions, a heap of timers | 4,089 | 5,355 | 6,863 |
| Contiguous tables; no access to the replicated state per packet | 4,040 | 4,258 | 5,766 |
| Deadlines in a compact array that is scanned | 3,116 | 3,854 | 5,508 |
| A fixed two-byte frame prefix; input lengths stored inline | 2,925 | 3,166 | 5,046 |
| **Prefetch of the link when a packet arrives** | 2,558 | 3,017 | 4,041 |
| Also prefetch of its segments and timer, and of the next links in each queue | 2,581 | 3,099 | 3,503 |

- The heap never postponed a timer, so the acknowledgement timer of every player fired 20 times a second, loaded
  the link and found nothing to do. `handle_timeout` fell from 299 ns to 12 ns.
- With a varint prefix, each replica read the prefix of every acknowledged update to find the offset. With a fixed
  one, the offset follows from the logged counts. It costs a byte per message below 127 bytes. The backup's
  `apply_step` fell from 411 ns to 255 ns.
- The first prefetch gains 5% at the median and 13% at best, which is near the noise.
- The further prefetches gained nothing and were removed. They are in commit 87716fd.

## What remains

Half of the time is `handle_packet`: a chain of five misses through the session hash table, the index, the link
and its segments. A slot number in the client's header would remove two. Huge pages for the agent's heap would
shorten each miss. Neither was tried.

The sessions of a `full` match take 221 KiB on the primary and 191 KiB on the backup, including the updates that
await acknowledgement.
