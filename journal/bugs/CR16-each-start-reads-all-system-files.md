# CR16, ST1: each start read the status of all system files

**Found by** a review of the code, and measured by an independent test, both by models. With 157,000 system files a start cost the agents 1.3 to 1.6 s of CPU time, against 50 ms with none.
At 33 starts a second that is over 40 cores, less what concurrent starts share.

**Cause.** Each of the four hosts compared every file with its tree, one host after another. That was also most of the 0.4 to 0.6 s of ST1, which had been blamed on the certification of the copies.

**It is open.** The fix below caused [CF1](CF1-writes-without-an-event.md), a wrong answer, and was undone. Its code is in `bb0207f4` and `70c01da2`.

## The floor of an exact check

Only the status of a file shows each write to it. A C program that does nothing but `fstatat` for the 148,000 entries of one host gave these CPU times, in three runs each:

| Method | Load average 34, ms | Load average 60, ms |
|---|---|---|
| `fstatat` relative to each directory, one thread | 286, 219, 282 | 415, 393, 390 |
| The same on eight threads | 273, 269, 334 | 413, 399, 380 |
| `statx` with only the change time and the inode, eight threads | 305, 341, 345 | |
| Eight threads with private descriptor tables | 343, 283, 296 | |

At a load average of 67 to 89 an agent took 0.44 s for its 157,000, and a start on four hosts 1,925, 2,006 and 1,933 ms, against 144, 159 and 151 ms with the marks. The median of `match start` was 0.50 to 0.67 s, against 0.14 to 0.23 s.
`__d_lookup_rcu` takes 48% of the comparison, and the code of the agent about 15%. It now opens each directory relative to its parent, and builds no paths, which these runs cannot tell from the noise.
A descriptor for each file would save the lookup, but needs 157,000 of them and keeps each mount busy.

So the next gain needs fewer comparisons, and with that a weaker promise: three of the four are those of the followers, which could accept one that is 10 s old, as they do for an older match.

## The fix that was undone

A comparison stays valid until the kernel reports a change (`lazy_tree/watch.rs`). Each inode gets a fanotify mark before its status is read, and the kernel queues an event before the
syscall returns, so an empty queue proves as much as a new comparison. Any event causes a full comparison, as before. The mounts, the resolved system paths and all without a mark are still compared at each check.

Three alternating runs of 20 starts of a `small` match on four hosts, after four earlier starts. The machine was overloaded, and the new build is a development build, against a release build.

| | Before | After |
|---|---|---|
| CPU time of all agents for a start, ms | 1,863, 1,858, 1,982 | **115, 141, 130** |
| `match start`, median in ms | 418, 440, 468 | 145, 224, 218 |
| CPU time of the four earlier starts together, s | 7.5, 7.1, 8.1 | 12.0, 12.1, 11.7 |

The CPU time includes the ticks of the matches that run meanwhile. The fix was not measured by itself on separate machines.

## What the kernel reports

Tried on Linux 7.3 with a mark on each inode, and compared with inotify(7).

| Change | Event | Otherwise found by |
|---|---|---|
| Write, truncation, allocation, mode, times, rename, removal, new name | Yes | |
| A new hard link outside the tree, and a write through it | Yes, but only for a mark on the file itself | |
| A store to a shared mapping, or `io_submit` | When the file is closed | Each check, if the old content is in the cache. Otherwise the hash at its load, or the comparison every 5 minutes |
| A write to a layer below an overlay | No, although it is visible | Only seven local file systems get marks |
| A mount or an unmount | No | The unique mount ids. Linux 6.7 lacks them, and gets no marks |
| A rename of an ancestor, such as `/usr` | None for `/usr/lib` | The ancestors and their direct entries are compared. My first version missed this, and the test showed it |

The third row is the one loss, [CF1](CF1-writes-without-an-event.md). A file whose content is not cached, and that a process changes in that way and keeps open, is noticed up to 330 s late. A match that starts meanwhile gets the
old version from another host, or `ESTALE`. A status misses further stores to a dirty page too, so the earlier check was not exact for such a file either.

## Options

| Option | Verdict |
|---|---|
| Accept a comparison that is some seconds old | It brings back [WR1](WR1-edit-in-place.md). A host of the full fleet sees a start every 3 s, so it would also need to be about a minute |
| A mark on each of the 18,000 directories | It misses a write through a new hard link |
| inotify | Its quota is shared with editors and systemd, and is about 130,000 with 16 GiB. Few programs use that of fanotify, and root has none |
| One mark on the file system | It needs `CAP_SYS_ADMIN`, and reports the agent's own writes |
| Add the marks within a check, on its eight threads | Built first. The kernel has one lock for a group, so the first start took 2 s and 12 s of CPU time |
| **Add them on one background thread, after two comparisons in a row have found no change** | Chosen. An agent with one start, and a tree that changes between all starts, pay nothing |

**Cost.** The marks take 1 s of CPU time once for each version of the tree, keep about 1 KiB of kernel memory for each inode, and add 0.1 s to the exit of the agent. The comparison every 5 minutes now uses one thread instead of eight.
