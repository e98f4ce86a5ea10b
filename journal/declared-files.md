# One version of the declared paths

## Problem

A host file entered the log when the program first opened it, from the disk of whichever host was the primary then. That gave two faults:

- After a failover, a file that had not been opened yet was missing or had another version.
- The first open waited for a hash and a copy on the primary, and then on the backup. That was 5 s for a file of 2 GiB. Each small file took two steps, so
  5,000 files of 4 KiB froze a match for 2.9 to 5.1 s, against 0.05 s natively.

All figures here are provisional. They come from development builds on a shared 32-core VM with a load average of 20 to 30, with all hosts on one disk.
The freeze is the longest gap between the updates of a 30 Hz C server that opens and reads the files in answer to one input.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Hash at the start, and read the originals | A file that is overwritten in place changes under the match, and under its mappings |
| Copy at the start, and log each lookup as before | Two steps and a round trip to the agent for each file remain. The old code spent 0.6 to 1 ms a file, and the target allows 20 µs |
| Put the whole listing in the log | About 70 B a file in every replica, seed and start |
| One image file for a tree | One changed byte creates a new copy of the whole tree on every host |
| **A shared index that the process searches, and packs of small files** | Chosen |

## Design

- A tree is one reference in the log, the seed and a transfer: the hash of its index. The cache counts it as present only with all its parts.
- The virtual kernel answers its own file requests from the mapped index, and applies them with the code that applies logged results. The two paths therefore
  cannot differ, and earlier recordings, which hold no declaration, replay as before.
- Files are still identified by their own hashes everywhere. A pack is only a way to store them: it starts with its table, and the runtime searches the packs that
  it has open before it asks the agent. A replay needs no packs, and imports only the files that the match reads.
- A pack ends after a file with a probability of its size over 8 MiB, decided by a hash of its path. A changed file thus changes one pack.
- The directories and links that lead to a declared path are captured too. Without them the new primary finds no `/srv`.
- The host that lacks content pulls it, in one task for all its matches. With a push for each match, 150 spares would each have sent the same tree.
- System directories stay lazy, since `/usr` holds gigabytes of which a match reads megabytes. A tree over the limits is refused. Falling back to lazy reads would
  have brought the wrong answers back without a sign.
- A recording holds the index, in log records, because its timestamps exist on no other host.

## Results

| Files opened in play | Native | Before | After |
|---|---|---|---|
| One of 2 GiB | 0.03 s | 5 s, on another occasion | 0.03 s |
| 5,000 of 4 KiB, three alternating runs | 0.04 to 0.07 s | 2.89, 5.12, 4.18 s | 0.08, 0.09, 0.08 s |
| 5,000 of 64 KiB | 0.05 s | Not measured | 0.12, 0.14 s |
| 20,000 of 4 KiB, six runs | 0.11 to 0.14 s | Not measured | 0.22 to 0.28 s |

The start pays for it. Before, every row took 0.05 s. A first start copies the tree on three hosts in turn, and a later one reads the metadata of every file.

| `--read` | First start | Next three |
|---|---|---|
| None, or `/usr` | 0.06 s | 0.05 to 0.12 s |
| 1,000 files of 16 KiB | 0.18 s | 0.05 s |
| 10,000 files of 4 KiB | 0.85 s | 0.08 s |
| 100,000 files of 100 B | 5.8 s | 0.37 to 0.49 s |
| 8 files of 64 MiB | 3.5 s | 0.05 to 0.07 s |

A first open searched the index twice, and the directory in the virtual kernel four times. With one and two searches, and comparisons without `memcmp`, the runtime took 22% fewer
profile samples. Without link-time optimisation, three alternating runs of 20,000 files gave 0.35, 0.32 and 0.30 s before, and 0.30, 0.29 and 0.26 s after. With it, as in a release, four runs
gave 0.25, 0.20, 0.24 and 0.21 s against 0.13, 0.14, 0.13 and 0.16 s natively, so two of them exceeded the 100 ms by 10 to 20 ms. These are provisional: three cores at a load of 30 to 50 held all replicas.

## What did not help

At 20,000 files the excess over native is about 100 ms. The profile of the process is flat: name comparisons, one more copy of the data, and the nodes of the virtual
kernel. The backup also starts up to 40 ms late on such a run of steps. Sending the log ahead after each timer step of over 1 ms gave 0.21, 0.21, 0.22 and 0.28 s against
0.23, 0.24, 0.22 and 0.28 s. That is within the noise, and it would add wake-ups for other servers, so it was dropped.
