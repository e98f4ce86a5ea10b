# Finding the pages that changed

## Problem

At a failure the spare lists its pages, a member compares them with its own, and the spare verifies the result. That is
three passes over the match, all inside the freeze. The source may be the backup, which never talked to the spare.
The kernels in use have no soft-dirty bits, and the agent may not be root.

## Options

Both are in `snapshot/tracker.rs`: hashing is what happens when `userfaultfd` is refused.

1. **Hash every resident page** with xxh3. The 33 to 44 GB/s of a cached page promise 7 ms for 256 MiB. From memory it
   took 22 to 57 ms a pass.
2. **Keep one hash per page, and hash only written pages**, found by asynchronous write protection and `PAGEMAP_SCAN`.

`cargo bench -p understudy-supervisor --bench failover`, three alternating runs of each, medians of 7 transfers from the
primary, in ms. 32-core EPYC VM, Linux 7.3, load average 80 to 150, so differences below 2x mean little.

| Match; changed | Hashing | Write protection |
|---|---|---|
| 32 MiB; 2 MiB | 21.9, 11.6, 17.2 | 9.3, 3.5, 5.4 |
| 256 MiB; 8 MiB | 129, 99, 107 | 35, 18, 27 |
| 256 MiB; 8 MiB scattered | 144, 103, 89 | 42, 25, 42 |
| Repeated staging pass, 32 MiB | 17.0, 9.4, 12.9 | 6.6, 3.0, 4.4 |
| Repeated staging pass, 256 MiB | 139, 80, 89 | 19, 14, 23 |

The best run of the second row splits into 2.1 ms for the manifest, 7.8 ms to compare and copy out, 7.1 ms to load and
1.3 ms to verify. Scattered pages load more slowly, because each needs its own call to lift the protection.

Write protection won. It needs Linux 6.7, and no privilege with `UFFD_USER_MODE_ONLY`.

## Which pages to protect

Protecting every page at every visit would make each active page fault once per visit, inside a tick. So a page is
protected only when it is new, or when its hash equals the previous one. Memory digests make the same visits on both
members, which is what keeps the backup's hashes fresh. A mapping that is not registered reports every page as written,
so `mmap`, `munmap` and `madvise` need no hooks.

## Which pages not to stage

The first rule skipped a page that had changed at two consecutive visits. That was wrong for a region of activity that
moves: its pages change at exactly two visits and then rest, so they stayed stale for one more pass. `arena --profile
skewed` (256 MiB, a pass every 5 s) had a delta of 26 MiB where 18 MiB had changed. With three visits, and a new page
counted as two, the delta is 18 MiB. The three passes before it sent 54 MiB instead of 46 MiB. `full` and `large` still
stage 1 to 4 KiB a pass.

## What went wrong

The test that remaps memory at random killed a replica in `mremap`. The runtime halved a range whenever the kernel
refused to move several mappings at once, assuming that a failed call has no effect. Recent kernels move the leading
mappings and then fail at one that is registered with `userfaultfd`. `move_range` now finds where the call stopped.
