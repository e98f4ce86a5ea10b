# The baseline

The tag `baseline` is commit `73f94d5d6b5e`, the first on which `understudy bench all` ran. It already had staged spares,
patched syscall sites and the in-process vDSO, because those were written at the same time as the vertical slice. The gain
of each is in its own entry.

Three runs on an otherwise idle 32-core AMD EPYC VM, alternating with `81979ed` (inputs batched on a common grid, freed
snapshot buffers returned, first session work). In the later runs the hypervisor withheld up to 800 CPU seconds.

| | `baseline` | `81979ed` |
|---|---|---|
| `bench failover --concentrate --matches 300 --failures 1`: freeze p50 in ms | 438, 422, 703 | 364, 383, 431 |
| p99 | 3,483, 1,297, 2,745 | 1,367, 1,343, 1,701 |
| maximum | 4,191, 1,834, 3,154; P5 violated in the first and third | 2,026, 1,609, 2,619 |
| `bench cpu --runs 1 --duration 3`: ratio, waking game | 2.01, 2.35, 2.01 | 2.03, 2.30, 2.00 |
| ratio, draining game | 3.49, 3.45, 4.04 | 2.91, 3.76, 3.04 |
| MiB per replica, waking game | 3.23, 4.60, 4.62 | 2.31, 2.39, 2.27 |
| `bench latency --runs 1 --duration 3`: added to replies, p99 in ms | 3.87, 4.82, 10.54 | 3.62, 3.61, 3.45 |
| added to tick updates, p99 in ms | 451, 1,763, 416 (invalid) | 0.65, 0.93, 1.09 |

The baseline's figure for tick updates is an error of its benchmark, and no gain may be claimed from it. It measured against
the wall clock of the game, which starts behind by the time that the match stood still during its start.

The 300-match run saturates the machine on both commits: the bots sent their inputs 36 to 149 ms late at the median. It
measures CPU per match more than it measures failover.

On five separate 4-core machines with etcd over TLS, the baseline took 16 `full` matches through five silent host deaths with
a freeze of p50 173 ms and at most 242 ms, and no violation.

## Batching inputs on a grid

Each match had its own 3 ms timer, and the shard polled its socket every millisecond. With one grid for the host, and a poll
interval that follows the matches, the agents went from 2.02 to 1.86 cores for the waking game and from 1.70 to 1.56 for the
draining game (one run each on a busy machine, with the heap change). I expected more: wake-ups were 15 to 20% of the profile,
and half of it was cache misses in the sessions.

Later comparisons with the baseline are in `docs/performance.md`.
