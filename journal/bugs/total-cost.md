# What the fixes cost together

`f525bdb` and `675e78c` ran alternately on an idle machine with 32 AMD EPYC cores. Commands are arguments of `understudy bench`.

| Measure | Command | `f525bdb` | `675e78c` |
|---|---|---|---|
| p99 freeze of affected matches, ms | `failover --hosts 4 --matches 20 --arbiter etcd --failures 3 --match-age 2 --control-duration 0` | 89, 91, 84 | 87, 85, 91 |
| The same for unaffected matches | | 41, 41, 44 | 42, 46, 49 |
| Cores for 150 matches | `cpu --matches 16 --io drain --runs 1 --duration 4` | 9.6, 9.3, 10.1 | 10.2, 9.8, 9.9 |

The ranges of the freeze and of the CPU overlap. The median CPU time of both commands together rose by 6%.

## With the second spare

`f525bdb` and `7bd72fa` ran the same commands in the same way.

| Measure | `f525bdb` | `7bd72fa` |
|---|---|---|
| p99 freeze of affected matches, ms | 91, 88, 86 | 93, 90, 88 |
| The same for unaffected matches | 36, 40, 44 | 45, 36, 45 |
| Cores for 150 matches | 8.6, 9.7, 9.2 | 10.4, 11.6, 10.6 |
| Memory of the spares of a 32 MiB match, MiB | 33 | 66 |
| Further memory for each member, MiB | 1.9 | 3.4 |

The median of the cores rose by 16%. The further memory now misses its target of 2 MiB; 1.1 MiB of the rise is in the agents, whose fixed memory only 32 members share here.

## Later fixes

| Measure | `c5645d6` | `6b7b832` |
|---|---|---|
| p99 freeze of affected matches, ms | 91, 85, 91 | 86, 86, 91 |
| Cores for 150 matches | 10.5, 11.5, 10.7 | 12.3, 10.7, 10.8 |
| Further memory for each member, MiB | 3.5, 3.4, 3.4 | 3.5, 3.4, 3.4 |

The method is the same, and all ranges overlap.

Three alternating runs compared `9338ea7` with `f525bdb`: the median freeze is 5 ms longer, and the median of the cores 26% higher.
