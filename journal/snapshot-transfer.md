# Manifests, chunks and the channel

## Manifest size

Bytes after a failure should follow what changed, but a manifest follows the size of the match. These sizes are
calculated for 256 MiB; only the last option was built.

| Option | Manifest | Drawback |
|---|---|---|
| 16-byte hash per page | 1 MiB | 10 ms at 100 MiB/s, and half of the memory budget |
| Hash per 16 pages | about 24 KiB | One changed page sends 64 KiB. Four scattered writes lose all that it saves |
| Generation numbers | a few bytes | The backup does not know what was staged, and corruption goes unseen |
| Salted 4-byte fingerprint per page | 256 KiB | A changed page is missed with probability 2^-31, and the load must be repeated |

The fingerprint only chooses what to send. Correctness rests on the final sum of 64-bit hashes.

## Copying out

A snapshot is copied to the agent so that the source can resume. Fresh pages dominate that copy. A small C program that
copies 8 MiB, on a loaded 32-core EPYC VM:

| Destination | ms |
|---|---|
| Resident pages | 0.5 to 1.4 |
| Fresh pages | 5.9 to 7.4, and 1.5 to unmap |
| Fresh pages with `MADV_POPULATE_WRITE` | 5.1 to 6.2 |
| Huge pages that were just freed | 0.6 to 1.1 |
| Huge pages never used before | 36 to 38 |

Huge pages were the obvious guess and are the worst case, probably because the hypervisor has to back them first. A pool
of resident buffers would save about 0.8 ms per MiB, but a failure is rare, so the pool would have to stay resident: about
25 MiB on every host to save 2 ms for each `full` match. It was not built. The process itself needs no buffer: it
writes from guest pages and reads into them.

Raising the socket buffer from 208 KiB to 1 MiB made no measurable difference (256 MiB with 8 MiB changed: 32, 30 and
24 ms before; 35, 18 and 27 ms after). It stays so that a staging request with a long layout does not hold the process
while the agent reads. Calling `malloc_trim` after a transfer lowered the runtime's memory for that match from 1.8 to
2.0 MiB to 1.45 MiB.

## Compression

LZ4 runs in the agent, outside the match process, and only if every 16th page shows a saving of a fifth. One run each,
after 20 s of play without players and four staging passes 5 s apart, in KiB on the wire:

| Program | First pass | Later passes | Delta 5 s later | Of which not pages |
|---|---|---|---|---|
| OpenArena with two bots | 1,143 | 27 to 49 | 81 | 6 |
| DDNet | 887 | 6 to 8 | 16 | 14 |
| Python, sleeping | 3,413 | 2 | 22 | 21 |
| Node, allocating 9,000 objects/s | 5,735 | 1,431 to 5,093 | 2,340 | 8 |
| `arena --profile full`, incompressible | 32,852 | 1 to 4 | 2,063 | 4 |

## Wake-ups

An eventfd cannot report the death of the process, and its peer can fill it so that a write blocks. A futex wakes the
process, since waking never blocks. A pipe wakes the agent, since it also carries the death of the process and the text
of a panic, in one descriptor. It costs the agent two reads for each wake-up.

The parent-death signal follows the *thread* that forked, and the agent's blocking threads come and go. One permanent
thread therefore starts all processes.
