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
