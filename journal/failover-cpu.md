# The CPU time of a failover

## Problem

`bench failover --concentrate --matches 300` had a p99 of 407 to 550 ms against a target of 300, and the cluster test of
twelve faults broke P5 on two cores. [freeze.md](freeze.md) proposed a shared memory window for both.

Unless said, figures are from 6 or 2 cores of a 32-core EPYC VM whose other cores were fully loaded, from builds without LTO.
The same build varies by 20% there.

## What the profile showed

`perf record -e cpu-clock -k realtime` of 36 matches on 5 hosts, cut at the time of the fault in the recording:

- **The longest gaps were not the failover.** All matches resumed within 290 ms. Restaging started 300 ms later, took every
  idle core for 3 s, and caused gaps of up to 705 ms. The freeze counts them, and so do players.
- **A seeding of 2.1 MiB cost about 17 ms of CPU**, spread flat: 3.3 ms for Unix sockets and the fresh buffers behind them,
  2.0 for TCP, 1.0 for hashing, 0.85 each for AES and for page scans, 0.8 for copies in rustls, 0.7 for handshakes, 0.6 for
  `malloc_trim` and the faults after it, and a long tail of cold code.
- **In whole snapshots on two cores**, fresh pages of the target took 35%, Unix sockets 23% and TCP 15%.

## Roofline

A C program on one core, in ms per MiB:

| Operation | ms |
|---|---|
| `memcpy` from memory into a cached buffer | 0.07 |
| Through a Unix socket, both ends on one core | 0.18 to 0.25 |
| `process_vm_readv` or `process_vm_writev` | 0.18 to 0.26 |
| `vmsplice` and `splice` into the socket | 0.21 |
| Fresh pages by faults | 1.25; 2.4 if the hypervisor has not backed them yet |
| Fresh pages by `MADV_POPULATE_WRITE`, or `UFFDIO_COPY` | 0.68; 0.53 to 0.66 |
| Fresh huge pages | 3.1 |
| A fresh shared window, mapped twice | 1.25 to 1.30 |

So fresh memory costs five times a copy. A window would be fresh in every failover, or else resident at 0.25 MiB or more per
replica, which T11 has no room for. Huge pages lose again. Neither was built.

The floor for one `full` match is two hashes, two copies between processes, AES twice and TCP: about 4 ms. 300 of them on the 21
cores that bots and shards leave take 57 ms. With the suspicion at 50 ms, a claim, and up to 33 ms since the last tick, the floor
of the longest freeze is about 160 ms. On 100 MiB/s links it is 250 ms for 25 MiB, plus the same 100 ms. The reference game
rewrites its whole active region every second, so neither smaller deltas nor more refreshes would lower that.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| The agent copies pages with `process_vm_readv` and `process_vm_writev`, on the thread that encrypts | a900473 | 3.3 ms to 2.3 ms per match in the profile. Less than the table promised, since the pages are cold and pinning them is half of the cost |
| A staging pass pauses by the scheduling delay that it observes | a900473 | Longest gap after the failover from 705 to 147 ms. Staged again after 9.1 s |
| `TCP_NOTSENT_LOWAT`, chunks of 128 KiB that are read only once the link is writable, and no copy aside on a suspicion | babb722 | See below |
| The next page is prefetched while one is hashed; a load protects its new pages | babb722 | Hashing from 1.2 to 0.7 ms per match |
| At least four tokio workers; no ping of the spare before 300 ms | babb722 | Not measured alone. A client sends 2 of about 19 packets fewer in a freeze |

babb722 as a whole, with 30 matches of 4 players on three cores, side by side, three failures a run; median and longest freeze in ms:
272, 339 and 263, 322 before; 239, 298 and 236, 294 after.

The copy aside was meant to keep a false suspicion from delaying a tick. But output is held during a suspicion, it lasts 40 ms at
most, and lateness of up to 50 ms is made up. Only a migration still copies aside.

The pace has a price: on six cores with 24 matches, restaging after a drain took 3.6 s instead of 1.9 s. A fixed byte rate was
rejected without a run, because one that protects 25 agents on one machine would make a `large` match wait 8 s for its spare on an
idle host. A low priority for the spare cannot be undone without privileges when it becomes the backup.

## Two cores

`taskset` on two cores, `bench faults --hosts 5 --matches 6 --seed 1`; longest freeze in ms. The hosts that die differ between runs.

| | Before | a900473 |
|---|---|---|
| `--kinds double-death`, side by side | 3,847, 4,164, 1,139, 2,507 | 2,837, 774, 2,023, 2,111 |
| The double death among the twelve kinds of the cluster test | 3,076 to 3,800 (see freeze.md) | 1,959, 2,244, 2,541 |

Restaging of the matches that had resumed used to compete with the whole snapshots of the others. At 757bd0d the twelve kinds gave
2,811, 1,889 and 1,801 ms. At bbf7777, in the build of the tests and at a load average of up to 150 on the other cores, they gave 2,755,
2,061 and 2,795 ms; the last run was the test itself. P5 held in all nine, but the margin is thin when the sibling cores are busy.

## 300 matches

`bench failover --concentrate --matches 300 --failures 1`, release builds under `perf record -F 199`, three runs in a row on each of
two fresh, otherwise idle 32-core VMs. The first column is the published figure of an earlier VM, so these runs did not alternate.

| | 5cb859f | ca7217d (a900473) | a470ec1 (babb722, and tick groups) |
|---|---|---|---|
| p50 in ms | 354, 322, 325 | 323, 246, 253 | 305, 237, 248 |
| p99 | 550, 407, 472 | 425, 305, 336 | 456, 302, 310 |
| Maximum | 653, 460, 572 | 457, 323, 378 | 555, 312, 325 |
| Lateness of the bots: p50; p99 | p99 over 500 | 33, 8, 4; 267, 227, 214 | 4, 2, 4; 166, 206, 196 |
| Staged again in s | | 12.6, 7.4, 7.2 | 15.8, 14.0, 14.7 |

**T2 is still missed**, by 2 to 10 ms in the later runs and by far in the first. The first run of a VM pays for memory that the hypervisor
has never backed: clearing pages took 0.7 s of CPU in it, and was not among the top 14 symbols afterwards. The bound on unsent bytes did
not cure that, although it was the reason for it, and babb722 gained less here than on three cores.

Play takes 23 cores: 9.4 for the bots, 8.5 for the shards and 4.5 for the processes. From 50 ms to about 230 ms after the failure no core
is idle. The tokio workers then use 2.5 s of CPU, 8 ms a match, and the match processes about 1 s. The bots get half of the CPU that they need
in that time, and a bot that is over 250 ms late skips inputs, so the traffic during the freeze is below the full rate.

What remains: the three page scans and two hashes of a seeding, the copies in rustls (a tenth of the workers' time), the page faults of
fresh heap in both processes, and the 20 cores that are idle until the suspicion.

## Links

`bench failover --concentrate --link-rate 840 --players 2 --input-rate 60 --failures 1 --hosts 5 --matches 40`, one run each: median and
longest freeze of 394 and 475 ms before, 297 and 402 ms after. A drain of 24 matches had 54 and 57 ms at most.

## The bots

Two thirds of their time is in the kernel: 44% in `sendto`, of which a third is the delivery to the agent's socket, 14% in `recvmmsg`
and 5% in `epoll_wait`. No function has more than 5%. It is cache misses on one socket per player. Connected sockets would save the
route lookup, 3%, but receive from one host only. Nothing was changed.

## The first pace was too slow on real links

A fault run of a470ec1 on six 2-core VMs with 40 `skewed` matches broke P5 eight times, where 5cb859f had none. Matches had no spare 14 s
after the preceding fault, and seedings moved 27 to 36 MB/s in all instead of 45. The cause was not isolated, and two of the changes above
are suspects. Every handoff on those VMs exceeds 300 microseconds, so each pass paused for its full 3 s on top of its time on the link.
And a writer that is woken at 136 KiB of unsent bytes has 3 ms to get a core.

The pause is now a least interval between chunks, in which the time on the link counts, with a floor of 48 MiB/s for the three passes of a
host instead of 31. The bound on unsent bytes is 1 MiB instead of 272 KiB. The figures above precede this.

At 2447807, `bench failover --link-rate 360 --profile skewed --players 2 --input-rate 60 --failures 1 --hosts 5 --matches 8`
broke P5 in one of 13 runs, with 3,830 ms. That run kept no logs. The other twelve had 329 to 1,407 ms, with deltas of up to 47 MB. In three
of them staging passes failed with "the peer made no progress for 3s", which is the timeout of a handshake, and in one a migration froze for
1.3 s. A lost spare would explain the violation. No earlier commit was run with these options.
The cause was a failure during a migration: see [keeping-the-spare.md](keeping-the-spare.md).
