# Descriptors, sockets and files as plain data

## Problem

A backup must go live with every socket, epoll set, timer and file offset in place, and the structure that holds them is sent during
each freeze. It must behave like Linux for servers that we have never run, stay small, and not grow with the age of the match.

## Decisions

Only the chosen option of each was built. The others were rejected by reasoning, not by measurement.

**Blocked syscalls restart; there are no continuations.** A continuation would be a Rust stack or a state machine per syscall, and both
must be serialised. A restart needs only a deadline and a count of transferred units per thread. The price: a descriptor that is closed
under a blocked thread gives it `EBADF`, where Linux keeps the file alive, and `sendfile` and `sendmmsg`, whose progress is more than one
count, return short instead of blocking midway.

**Player addresses are computed from the player index.** A table would have to remember departed players, since servers keep sending to
them. Loopback addresses were rejected: servers grant them administrative trust, exempt them from rate limits, or count them as one client.
The cost is that Redis in protected mode refuses players.

**Written data lives in anonymous guest memory,** in extents that double from 16 KiB to 4 MiB, so the page-based snapshot handles it
and a 1 GiB file has 264 index entries, against 262,144 for a page list. An extent copies the host content under it on its first write.

**A host directory is listed before its first change.** That replaces whiteouts: afterwards it is an ordinary in-memory directory. `/tmp`
and the home directory consult the host only if a declared path lies under them, so temporary files never suspend the process.

**Standard input never reaches end of file.** With `/dev/null`, a `while (getline)` console thread ends or spins.

**A shared mapping is a copy.** True aliasing needs shared host memory, which the snapshot would have to recreate.

## Measurements

`cargo bench -p understudy-kernel`, 32-core AMD EPYC VM at a load average of 57, best and median of 9 rounds:

| | Best | Median |
|---|---|---|
| Input event and `recvfrom` | 201 ns | 207 ns |
| `sendto`, 400 bytes | 148 ns | 156 ns |
| `pselect6` | 96 ns | 104 ns |
| `epoll_wait`, 0 and 10,000 idle items | 66, 78 ns | 72, 84 ns |
| Encode and decode, 64 players, 2,967 bytes | 32 µs | 34 µs |
| The same with 200 opened host files, 24,001 bytes | 136 µs | 140 µs |

The floor of `sendto` is one 400-byte copy, about 10 ns; it makes two, plus the encoding.
The state grows by about 105 bytes for each host file that
is opened, mostly its hash and path. It does not grow with time: after 20,000 players, 10,000 atomic saves and a 10 MB log it was less
than 256 bytes larger than at the start.

Those figures have warm caches, and were a poor guide: they predict 0.7 ms a second for a `full` match. In `perf record` of 24 replicas
(`bench load --matches 12 --io drain` on 3 local hosts, 7 s), this crate took 1.8 ms a second, because each step starts cold. Five changes were
measured together, not singly: 16-byte envelopes with a player's addresses computed on reading, a sorted array instead of a B-tree of players,
no option lookups unless ancillary data was ever selected, one read of a single `iovec`, and no ranking pass for a port with one socket.

| Samples in the runtime executable per sample in the game, alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| Before | 0.96 | 0.97 | 0.97 |
| After | 0.86 | 0.88 | 0.83 |

This crate's share of the runtime's samples fell from 39% to 34%. The largest remaining items are copies (13%) and the lookup of the
memory region for each guest access (about 10%). The table of warm figures above predates these changes.

## What the tests found

The comparison with Linux (`tests/differential`) failed in four of its five areas on the first run, always within 60 seeds, and needed
eight fixes to pass 3,000 seeds of 300 operations in each area:

- A UDP `connect` that fails still binds an ephemeral port.
- Connecting narrows a wildcard address for conflicts in `bind`, yet a connected dual-stack socket still conflicts with `0.0.0.0`.
- `shutdown` completes a non-blocking `connect`.
- A short read of a Unix stream consumes the pending `ECONNRESET`.
- Abstract socket names have one namespace per socket type.
- Closing an `O_PATH` descriptor keeps POSIX locks.
- Moving a directory to another parent needs write permission on the directory itself.
- `EPOLL_CTL_MOD` of an item that is already ready is no edge for an outer epoll.

It does not compare edges of sockets, full buffers or timing, which on Linux depend on buffer accounting. Those have scripted tests.

The test with arbitrary arguments (`tests/behaviour/arbitrary.rs`; 12,000 seeds of 2,000 actions passed once) found that resolving a second
path under `/proc/self/fd` freed the node of the first.

## Wrong guesses

- **A loopback TCP window of 208 KiB is enough.** Python's `loop.sendfile` to an echo server in the same process deadlocked: it stops
  reading while it sends, and relies on Linux growing the buffers to megabytes. The window is now 4 MiB unless `SO_SNDBUF` is set.
- **`hosts: files` is the cleanest way to fail a DNS lookup.** Go 1.19 then returns no address and no error. The name server is now
  a closed loopback port, which refuses at once.
- **Writing back a whole mapping on `munmap` is safe.** Two SQLite connections with `mmap_size` map the same range, and with writable
  views a stale one would overwrite the other. Only bytes that differ from the stored file count now.
- **.NET gives up its double mapping if `ftruncate` to 2 TiB fails.** With a file size limit of 1 TiB, .NET 10 still mapped its code
  twice and died on an assertion. It runs with `DOTNET_EnableWriteXorExecute=0`, which is now a default.
