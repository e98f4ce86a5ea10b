# Whole snapshot against staged spare

## Problem

A match stays frozen until it has a new backup. Sending a whole snapshot after the failure needs no third
copy. A staged spare shortens the transfer to the changed pages, and costs memory and traffic all the time.

The whole-snapshot side is in commit `2d7b706` (`UNDERSTUDY_WHOLE_SNAPSHOT=true`), which `1fdf62a` reverts.

## Runs

`scripts/compare-alternatives spare` in that commit, three rounds with the variants in random order. Each
variant had 8 cores of an otherwise idle 32-core AMD EPYC VM, for 4 hosts, 20 matches and the bots, and
3 host deaths (38 to 53 affected matches). The p99 of so few samples is their maximum.

| Freeze in ms, median / maximum | Round 1 | Round 2 | Round 3 | Checker |
|---|---|---|---|---|
| `full`, spare | 129 / 359 | 143 / 346 | 157 / 346 | passed |
| `full`, whole | 520 / 1,399 | 519 / 733 | 481 / 718 | passed |
| `skewed`, spare | 154 / 239 | 134 / 226 | 139 / 243 | passed |
| `skewed`, whole | 532 / 2,417 | 402 / 1,441 | 408 / 1,455 | passed |
| `full`, 1 Gbit/s, spare | 246 / 536 | 321 / 545 | 246 / 913 | passed |
| `full`, 1 Gbit/s, whole | 2,579 / 4,469 | 3,201 / 5,027 | 2,332 / 4,530 | failed in all |
| `skewed`, 1 Gbit/s, spare | 209 / 710 | 202 / 1,188 | 202 / 766 | passed |
| `skewed`, 1 Gbit/s, whole | 2,098 / 7,316 | 1,545 / 4,770 | 1,699 / 6,991 | failed in all |

A freeze over 3 s violates P5, which explains the failures. The script kept only the exit code, so it does
not show whether that was the only violation. Unaffected matches had gaps of at most 50 ms in all runs.
The mean seed was 1.8 to 8.7 MiB with a spare, and 25 to 62 MiB without.

| Cost, 20 matches for 20 s | `full` | `skewed` |
|---|---|---|
| Memory of a spare (of the unprotected game), MiB | 32.6 (32.3) | 46.7 (46.3) |
| Staged MiB/s per match | 0.10, 0.10, 0.08 | 0.61, 0.59, 0.52 |
| Cores of all spares | 0.008, 0.007, 0.007 | 0.013, 0.013, 0.010 |
| Cores of agents and match processes, with spares | 1.93, 1.66, 1.70 | 1.97, 2.03, 1.85 |
| The same without spares | 1.66, 1.80, 1.53 | 1.83, 1.70, 1.76 |

## Choice

The spare. It makes the median freeze 3 to 4 times shorter on unlimited links and 8 to 10 times at
1 Gbit/s, where whole snapshots break the 3 s promise with only 20 matches. It costs half as much memory
again as the two members. Its CPU is within the noise on `full`, and 5% to 19% on `skewed`.

The spare side also missed the 300 ms target in the maximum on `full`, and the 500 ms target at 1 Gbit/s.
On `full` the mean seed reached 5 to 9 MiB where 2 MiB change, so some seeds seem to have been whole.
That was not investigated here.

## Reusing the pages on a host that returns

On six VMs with 45 MB/s links, 40 `skewed` matches and a fault every 8 s, two thirds of them pauses or partitions of 3 to
4 s, 30 to 40 matches had no spare most of the time. Failovers sent whole snapshots and froze for up to 3.1 s, once 5.2 s.
The retired member was considered as the spare once, 300 ms after the failover, when its host still counted as failed.
A spare on a failed host got `DropSpare`. So every pause restaged from nothing, although the host returned with its pages.

The primary now remembers two former hosts for 15 s and keeps watching them. Whole staging starts as before, so a dead
host costs no time, and is cancelled when a former host returns. Waiting for the host instead would save up to one pause
of link traffic, and delay restaging after every death; it was not built. Two further changes keep the pages:

- A retired member stays for 20 s instead of 5 s. In a partition from its peers it retires long before it is reachable.
- Heartbeats resume before the old member has read the record that omits it: after one isolation, it retired
  0.3 s after its links worked again. A transfer in that interval would start an empty process, and the pool would
  discard the retired one. So the receiver requests the read and waits for the retirement.

`bench faults --kinds host-pause,host-isolation,pause-storm,stale-spare,dead-spare --link-rate 400 --matches 16 --seed N`,
without LTO. Old and new ran at the same time on 8 cores each, which compilers and tests also loaded. Bytes and unstaged
matches come from the agents' metrics, sampled twice a second. Each cell is old / new.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `pause-storm`, MiB staged | 1,186 / 415 | 1,082 / 283 | 1,168 / 384 |
| `pause-storm`, match-seconds unstaged | 146 / 36 | 109 / 29 | 76 / 18 |
| `pause-storm`, s until staged | 16.2 / 4.3 | 11.8 / 4.7 | 11.4 / 4.4 |
| `pause-storm`, longest freeze in ms | 2,859 / 2,135 | 1,012 / 1,011 | 2,267 / 719 |
| `host-pause` (147, 494, 192 ms), MiB staged | 268 / 177 | 606 / 41 | 9 / 9 |
| `host-pause`, s until staged | 7.1 / 0.8 | 10.8 / 1.4 | 1.0 / 1.0 |
| `host-isolation`, MiB staged | 799 / 295 | 694 / 746 | 763 / 793 |
| `host-isolation`, s until staged | 14.3 / 4.2 | 11.7 / 14.0 | 14.3 / 15.0 |
| `stale-spare`, s until staged | 8.6 / 16.6 | 18.8 / 11.6 | 11.3 / 10.4 |
| `dead-spare`, s until staged | 12.1 / 14.7 | 10.8 / 11.5 | 13.5 / 12.7 |

`host-isolation` ends only once all matches are staged elsewhere, so it cannot gain; its seed 1 hit smaller matches. That
row and the two host deaths follow the placement, which varies. Three `peer-partition` faults of up to 5 s (one run each,
on the same 8 cores) staged 1,993 / 1,044 MiB, and took 8.9, 8.7, 8.5 / 4.3, 8.7, 2.6 s until staged.

With seed 1 both sides violated P5 twice (6.3 to 7.1 s): the faults destroyed the spare of the 256 MiB match, whose whole
snapshot takes over 5 s at this rate. No run leaked. The parts of the change were not measured separately.

In the simulator, with a 256 MiB match at 45 MiB/s, a crash of the primary 1 s after a 2 s pause froze the match for less
than 1 s. Without former hosts it violated P5.

The backup does not learn the former hosts, so a takeover forgets those that have not become the spare yet.
