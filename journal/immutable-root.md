# An immutable root

## Problem

System files came from whichever host was the primary at their first open. A *system index* of 24-bit fingerprints, and a comparison of the files that the match had opened, tried to tell
when that was wrong. Each of four known bugs was a place where metadata stood in for content:

| Bug | What stood in for content |
|---|---|
| [K18](bugs/K18-system-files-of-another-host.md) | Size and time, until a background thread had hashed the file |
| [WR3](bugs/WR3-read-paths-above-the-system.md) | Nothing: `--read /` had no index outside `/etc` and `/usr` |
| [YL2](bugs/YL1-YL3-change-times-and-history.md) | A change time decided whether a difference was a deployment |
| [YH7](bugs/YH7-damaged-cache-entry.md) | The status of a cache entry, for 60 s after its hash |

Even a correct refusal was a poor result: a failover to a host with other packages gave `ESTALE`, although the first host had had the file.

## Design

- **One tree.** The first primary names its system tree in the log, by the hash of an index with the hash of every file. Every answer to a file request is a function of that index, so primaries cannot differ.
- **Metadata only saves work.** A stored scan lets a host skip the hash of a file whose inode, size and times are unchanged. If that is wrong, the load fails its hash, the match gets an error or a peer's copy, and the next scan hashes the file again.
- **Every member holds the whole tree,** in its own system directories or in its cache. The requirement was that lazy content is on three hosts across zones. Placement already spreads the members, so this rule
  gives it without a registry of holders, and a match cannot outlive its files except by an upgrade of all its hosts. With `--copies 2` there are only two holders.
- **Only the system tree is lazy.** All else that a read path shows is copied, also under `/`. A lazy `/var` or `/srv` would lose each file that is edited after the start.
- **Processes map sealed memory files,** which are filled while the bytes are hashed.

## Options

| Question | Option | Result |
|---|---|---|
| Old versions after an upgrade of all hosts | Copy the system tree on each host | Rejected: 7.2 GiB for each host and version here |
| | Hard links into the cache | Rejected on paper: `protected_hardlinks` forbids them to the agent's user, and they change the times of the originals |
| | Keep a descriptor of each file | Rejected on paper: 130,000 descriptors for each agent, and no help against a write in place |
| | **Copy from peers after one's own upgrade; otherwise an error** | Chosen |
| Who searches the index | The process, as for declared trees | Rejected: each recording would need the index of 10 MB |
| | **The primary, which logs each answer** | Chosen. The steps of a start are as before |
| When to hash | At the first start | Measured earlier: 33 s from the disk and 7.5 s from the page cache, on one thread |
| | **Before the agent is ready, on all cores, once for a user** | Chosen: 10.6 s on a first run, and 1.5 s from the page cache |
| What to store | A table from file version to hash | Built first. Each process still walked the directories: a warm `cluster up` took 980 ms against 85 ms, and `check` 590 ms against 160 ms |
| | **The whole scan: the index and the inode numbers** | Chosen. A process loads it and compares statuses, and reads no directory |
| Freshness at a start | Directories only | Rejected: it misses a write in place, which was the bug WR1 |
| | inotify | Rejected on paper: 15,000 watches for each agent from a quota that the user's other programs need, and no events for mounts or network file systems |
| | **The status of every file** | Chosen, as before. The backup and the spare now do it too, since they must know what they hold |
| Damage in the cache | Hash at each start and for each replica | Measured earlier: 40 starts that share 128 MiB took 27 s instead of 10 s, and damage after the hash still passed |
| | fs-verity | Rejected: it needs a file system that was created with it |
| | **Sealed memory files, up to an eighth of the memory** | Chosen. Beyond the budget each open hashes the file on disk |

The figures are from a shared 32-core VM at a load average of 30 to 45. [Performance](../docs/performance.md#host-files) has the final ones.

## Against the previous release

Alternating runs, three each, of a development build against a release build, on the loaded machine.

| | Before | After |
|---|---|---|
| `cluster up`, warm | 87 to 97 ms | 151 to 183 ms |
| First `match start` on a cluster | 1,006 to 1,072 ms | 249 to 301 ms |
| Later starts | 171 to 222 ms | 213 to 293 ms |
| `check` | 138 to 158 ms | 250 to 296 ms |
| First start with 512 MiB of declared files | 1.7 to 2.0 s | 2.7 to 3.4 s, and once 4.4 s |
| `demo` with no stored hashes | 8.5 to 9.0 s | 7.4 to 7.5 s |
| Freeze p99 of `bench failover --matches 4 --profile small` | 79, 83, 79 ms | 72, 91, 78 ms |
| Resident memory of an agent, without content | 28 to 39 MiB | 47 to 48 MiB |

A later start is slower because the backup compares its files after the primary has compared its own. Declared files now fill fresh memory as well as the page cache.

## Wrong guesses

- A check of the directories every 5 s seemed free, and took 2% of a core on each agent. It now runs every 15 s.
- With memory files the probe of a host passed on a `noexec` state directory, where content beyond the budget cannot run. The probe now has no budget.
- The first scan recorded the times of `/`, `/etc` and `/usr`. Any new file in `/etc` would then have created another index of 10 MB on every host. Those directories now have no times in the tree.
- Size and both times seemed enough to recognise a file. Two hosts that share a store can have different files that were written within one clock tick, so the inode number is compared too.

## Images

An image is one more lazy tree; see [container images](images.md).
