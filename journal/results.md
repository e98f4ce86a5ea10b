# Results as hashed chunks under one manifest

## Problem

Results had 42 of 335 recorded bugs, and ten were still open. The causes were four:

| Cause | Bugs |
|---|---|
| Files were shared with old releases, so an exit removed checksums and joined segments | QR8, WO6, ZO4, ZO5 |
| Bytes were served from one page cache, and a second `fsync` was trusted after a failed one. Linux marks such pages clean | K14, QH1, TT2, failed writebacks |
| An export had timeouts, and a download waited for one particular export | QH2, QM5 |
| The end record had the output length of one member, and the files came from another | WH3 |

Gaps, ended matches, aborts, refused exports, drains and exits each had their own copy loop, with their own list of hosts.

## Design

[The architecture](../docs/results.md#storage) describes it. The decisions:

| Question | Options | Choice |
|---|---|---|
| Storage of a stream | A file for each chunk: 50 creations a second for a recorded match. A plain file with a hash for each block: its last block changes. A log of chunks in any order | The log. A gap needs no bookkeeping, and a scan is the only recovery |
| When to sync | At each commit: 18,000 syncs a second for 600 replicas. One journal for the host: one sync, but every byte is written twice and needs compaction. On demand, and otherwise every 15 to 30 s | On demand. Nobody can depend on a byte that was never served |
| After a failed sync | Retry: succeeds without the data. Reread from the page cache: it may be evicted. Keep the bytes in memory until the sync, and write them to a new file | A new file. After a restart, a scan syncs, drops the page cache and then verifies |
| At the bound on memory | Pause the match, as the first proposal did. Drop the bytes, and name the gap | Drop, since players must not wait for a disk. Other disks take the bytes first, which frees the memory |
| How one survivor knows what is saved | Ask the arbiter: 60,000 matches would write to it every few seconds. Tell the holders, and append that length as an empty chunk | The empty chunk. Losing it only hides bytes until a second host answers |
| Where the manifest is | In the claim of the end: that would wait for an export without a timeout. By hash, in a file: no length without a host. Inline, by a second compare-and-swap | Inline. The first writer fixes the files and the output together |
| Who may have a missing part | The history archive, former spares and a hand-over at each start, as before. Every host | Every host, and only if the holders together lack something. Three mechanisms are gone |
| Final files of an abort | Rebuild them at an agreed step from a checkpoint and the log: constant disk writes on every host, and rejected. Take the output of the replica that has the files | That replica. An archive carries the lengths of the streams at its step |
| Copies | Three wherever hosts exist. The commit quorum, restored when a holder restarts or is down for 15 s | The quorum, which follows the number of members |
| Serving from one disk when all other hosts are down | Allow it, as before. Refuse | Refuse, so that whatever was served survives any one disk. `host remove` lowers the quorum |

## Measurements

Milliseconds for the whole command on a local cluster of three hosts, in three alternating runs. The machine had a load of 30 to 60 on 32 cores,
and the new command was an optimised debug build. The large match has 60 MB of output and a file of 200 MB.

| Command | Small, `fea19856` | Small, now | Large, `fea19856` | Large, now |
|---|---|---|---|---|
| `match logs`, running | 14, 15, 11 | 15, 21, 21 | 149, 270, 262 | 325, 271, 255 |
| `match stop` | 108, 108, 110 | 99, 100, 111 | 637, 660, 666 | 705, 432, 531 |
| `match logs`, ended | 16, 16, 11 | 9, 11, 11 | 143, 249, 136 | 342, 250, 338 |
| `match files` | 15, 10, 11 | 11, 13, 12 | 935, 688, 777 | 664, 886, 557 |

A long output is slower, since each request of 1 MiB verifies its chunks and asks the holders again. The two were not timed apart.
A host with 50 members of recorded matches that print in every tick made 280 syncs in 45 s, which would be 75 a second for 600.

## What it costs

- In a cluster of two hosts, the results of a match that is aborted after one has died need that host, a new one, or `host remove`.
  TT2 has no other fix: without a path between two hosts, no design gives both the state of one process.
- A process that never continues keeps its memory until `match remove` or the end of the retention time.
- If an end is recorded within a step, the files can have writes of that step while the output lacks it. A process cannot undo a write.
- If the final replica had lost its host for good, an output beyond the quota lacks its tail.

## What failed

- The first manifest trusted the saved length. A member whose disk had lost the early output then counted as a copy, and the match had one. A manifest now needs a quorum of whole copies.
- A scan cleared its flag when it began, so a concurrent inventory saw an empty, complete copy and reported a gap.
- A host that took a copy on order did not watch the other holders, since only its own reconciler registers them.
- The serde form of `rangemap` panics on an empty range, which would have let one request abort an agent.
