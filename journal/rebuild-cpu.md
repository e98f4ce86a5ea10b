# The CPU time of a new copy

## Problem

Replacing 150 copies of 32 MiB took 13 CPU seconds, or 87 ms each. The target was 9 s. **It is missed.**

`perf` on a 32-core Xeon VM under load, with 30 copies over loopback and agents without LTO, gave these milliseconds for a copy:

| Work | Before | After | Floor |
|---|---|---|---|
| Reading the source, and writing the target with its page faults | 27.5 | 21.7 | 12 |
| AES-GCM, both ends | 11.6 | The same | 11.6 |
| TCP, both ends | 14.4 | 13.6 | 9 |
| Copies within rustls and the link | 5.3 | The same | 0 |
| Other user code: TLS records, timers, samples of LZ4 | 17 | The same | About 3 |
| Hashing in the target | 6 | The same | 4 |
| Sum | 82 | 75 | 40 |

## Fresh memory

A probe that writes 32 MiB in chunks of 128 KiB, four runs:

| Method | ms |
|---|---|
| `process_vm_writev` takes the faults, as before | 14.2 to 16.4 |
| `MADV_POPULATE_WRITE` for 2 MiB, and then the same | 18.7 to 22.9: the pages leave the cache before they are written |
| The target populates and copies each chunk itself | 12.0 to 15.0, without the socket that this needs |
| **Huge pages ahead of the writes** | 7.3 to 8.2 |

The target does not know which pages will come, and huge pages for a sparse heap would multiply its memory. So it allocates them only for the 4 MiB after a run of 2 MiB, and frees what stays zero.
It then marks the range `MADV_NOHUGEPAGE`, so that later faults of the program do not change its resident memory by 2 MiB at a time.

`scripts/measure_rebuild_cpu.py --matches 40` could not show this gain of 6 ms: it gave 122 and 90 ms without it, and 104 and 95 ms with it, side by side under a load average of about 100.

## What is left

Sealing each chunk in place, instead of in TLS records of 16 KiB, would remove the copies and much of the other user code: an estimated 15 ms, which about reaches the target. It needs a record layer of our own
or kernel TLS, and was not built.

## The sessions of a snapshot

`encode_snapshot` copied a backlog of 64 MiB twice, into growing buffers, and so stopped a shard for 175 ms.

| Option | Result |
|---|---|
| Share the buffers with another thread, and copy on write | Not built. The next tick writes to every buffer, and so copies all of them on the shard after all |
| Copy them while the match plays, and only their ends in the pause | Not built. It shortens the pause of that match too, but fast streams make the early copies stale, which needs a bound |
| **Encode 512 KiB in each advance while the process is suspended** | Chosen. The state cannot change then, and the bytes are the same as before. Each is copied once, into a buffer of the final size |

The match itself still pauses for the whole copy. Neither time was measured again.
