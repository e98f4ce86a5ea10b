# The detection timeout against false takeovers, with real matches

## Problem

[failure-detection.md](failure-detection.md) chose 100 ms from the detector alone. These runs use whole
clusters, and measure what players get for a shorter timeout. No other code is needed: the timeout is the
option `--failure-timeout`.

## Runs

`scripts/compare-alternatives timeout` and `steady` of commit `2d7b706`, edited to the sizes below, in three
alternating rounds. The 32-core AMD EPYC VM was overloaded by compilers and other tests, with a load average
of 60 to 180. That suits the count of false takeovers, and makes the maxima of the freeze unreliable.

`bench failover --matches 6 --failures 4`: the freeze in ms, median (maximum) of 17 to 21. The checker passed
in all, and no reconfiguration was unexplained.

| Timeout | `full` | `skewed` |
|---|---|---|
| 50 ms | 91 (120), 120 (158), 128 (183) | 100 (235), 115 (245), 146 (419) |
| 70 ms | 102 (141), 115 (143), 118 (186) | 109 (207), 163 (290), 174 (878) |
| 100 ms | 129 (156), 166 (374), 160 (403) | 138 (220), 152 (1,557), 167 (273) |
| 150 ms | 168 (180), 179 (198), 178 (216) | 185 (297), 234 (387), 218 (368) |

`bench steady --matches 4 --duration 90 --cpu 0`, all eight at once, with the machine at 81% to 98% CPU:
reconfigurations without a fault.

| Timeout | `full` | `skewed` |
|---|---|---|
| 50 ms | 0, **2**, 0 | 0, 0, 0 |
| 70 ms | 0, 0, 0 | aborted, 0, 0 |
| 100 ms | 0, 0, 0 | aborted, 0, 0 |
| 150 ms | 0, 0, 0 | 0, 0, 0 |

Two runs ended with an error of the arbiter while the machine's disk was full. The checker passed in all
others, the one with false takeovers included.

## Choice

100 ms stays. 50 ms shortens the median freeze by about 35 ms, and had false takeovers within 9 minutes.
70 ms had none here and would gain up to 50 ms on `full`, but a 50 ms stall, which must not cause a takeover,
already makes 75 ms of silence. These runs had no such stalls and no packet loss.

## The limits of the 50 ms default

The default became 50 ms with the replaying spare. These are seeds with a false verdict, of 200, in the simulated network of
`crates/understudy-core/tests/membership`, with four hosts of which one is disturbed. At 100 ms, none of these had one.

| Disturbance | Up to 40 ms | 45 ms | 50 ms | 60 ms |
|---|---|---|---|---|
| A lasting delay on all paths, each way | 0 | 180 | 200 | 200 |
| An outage of all paths | 0 | 114 | 184 | 200 |
| A pause | 0 | 45 | 141 | 200 |

Ten minutes among 25 hosts had none with 5% loss and 10 ms of jitter, or with 20 ms of jitter alone.

After a lasting delay of about the timeout, the delayed host also failed a healthy partner: in 16 seeds at 50 ms (delays of 50 to
80 ms), and in 29 at 100 ms (100 and 120 ms). [K27](bugs/K27-delayed-host-fails-a-partner.md) has the fix. Outages and pauses never had this effect.

## The choice of 50 ms

With the replaying spare, `sweep failure-timeout --matches 20` on 8 cores gave a p99 of 93, 104, 110, 119 and 150 ms for 40, 50, 60, 80 and 100 ms, in one run each.
`steady` had no reconfiguration in 10 minutes at 70% CPU, at 50 ms or at 40 ms. I had chosen 50 ms before those runs, and kept it. One clean run is little evidence
for 40 ms, which is the lowest accepted value. A saturated 32-core VM then had up to 7 false verdicts a run at 50 ms, and 40 noisy VMs had thousands
([fleet-with-replay.md](fleet-with-replay.md)), so the choice needs another look. [returning-hosts.md](returning-hosts.md) has the second observer.

## Separate machines

16 VMs of 4 cores ran 240 matches of 32 MiB with four players each, and five host deaths 10 s apart, once for each timeout, on a `dev` build of `2f8954a`.

| In ms | 40 | 50 | 60 | 80 | 100 |
|---|---|---|---|---|---|
| Freeze p50, p99 | 86, 221 | 96, 155 | 95, 149 | 116, 159 | 126, 153 |
| Unaffected matches, p99 | 171 | 76 | 93 | 82 | 64 |
| Control, p99 | 60 | 44 | 53 | 51 | 68 |
| Reconfigurations without a fault | 3 | 0 | 0 | 0 | 0 |

50 ms stays. The p99 is the same from 50 to 100 ms, because noise raises the timeout of some pairs to 100 ms. So I tried less adaptation: 1.5 times the noise instead of twice, decaying four times as fast. In two
alternating runs each, its p99 was 198 and 201 ms against 162 and 137 ms, with 59 and 56 false reconfigurations against none. That two-line change is not committed.
