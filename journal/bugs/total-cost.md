# What the fixes cost together

`f525bdb` and `675e78c` ran alternately on an idle machine with 32 AMD EPYC cores. Commands are arguments of `understudy bench`.

| Measure | Command | `f525bdb` | `675e78c` |
|---|---|---|---|
| p99 freeze of affected matches, ms | `failover --hosts 4 --matches 20 --arbiter etcd --failures 3 --match-age 2 --control-duration 0` | 89, 91, 84 | 87, 85, 91 |
| The same for unaffected matches | | 41, 41, 44 | 42, 46, 49 |
| Cores for 150 matches | `cpu --matches 16 --io drain --runs 1 --duration 4` | 9.6, 9.3, 10.1 | 10.2, 9.8, 9.9 |

The ranges of the freeze and of the CPU overlap. The median CPU time of both commands together rose by 6%.
