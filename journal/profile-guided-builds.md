# Builds with a profile

## Problem

The user code of the shards is over a quarter of a `small` match, and its profile is flat. With inlined functions resolved, the prefetches have 1.5% of all samples of the hosts, and no other function has over 0.8%.
[Earlier passes](shard-wake-ups.md) removed visits of replicas. What remains is spread over hundreds of functions, so only the compiler can shorten all of it.

## Method

Three builds of `e5bdcdab` ran three times in rotation, on an idle VM of 32 AMD EPYC cores (family 25). The default build was always the benchmark, the bots and the game, through `bench cpu --understudy`.
The runtime is a nested build with its own flags, so it was the same in all. The commands are those of [T9](../docs/performance.md#t9-cpu). No run broke a promise or showed drift.
A star marks a run with over 20 s of steal time, of about 800 core-seconds.

| Load | Build | Agents, cores | Ratio |
|---|---|---|---|
| `small` | Default: thin LTO | 1.26, 1.24, 1.20 | 4.83, 5.40, 5.07 |
| | Fat LTO in one unit | 1.20, 1.18, 1.14 | 4.79, 4.92, 5.10 |
| | Profile | 1.10, 1.13\*, 1.04 | 4.64, 4.59\*, 4.72 |
| Draining `full` | Default | 4.21, 5.03\*, 4.17 | 3.45, 4.13\*, 3.39 |
| | Profile | 3.91, 4.15, 3.70 | 3.30, 3.56, 3.06 |
| Waking `full` | Default | 6.01, 5.65\*, 5.76 | 1.82, 1.61\*, 1.78 |
| | Profile | 5.38, 6.38\*, 5.40 | 1.73, 1.82\*, 1.91 |

| Redis with three copies | CPU for a write, µs | Latency, p50 in ms | Gap of a failure, ms |
|---|---|---|---|
| Default | 624, 628, 619 | 0.53, 0.53, 0.52 | 51, 50, 52 |
| Profile | 547, 530, 538 | 0.51, 0.51, 0.50 | 49, 51, 47 |

The profile saves 12% of the agents for `small`, 7 to 11% for draining games, and 14% of a Redis write, which is not in its training. The ratio of waking games shows no gain, since the unprotected game varied by more.
**It meets no further target.** The freeze of a full host was not measured with it. The training includes takeovers, since the compiler optimises code that has not run for size.

## Options

| Option | Result | Decision |
|---|---|---|
| `scripts/build-with-profile` | As above. It took 562 s where the default took 332 s, with all three builds at once | Chosen, for those who ask. It needs `llvm-profdata` and runs local clusters |
| Fat LTO by default | 5% of the agents, and nothing in the ratio beyond its range. The build took 798 s | Rejected |
| A stored profile | It fits only one compiler and one version of each crate | Not built |
| A profile for the runtime | It would have to write counters from inside its sandbox, and its hot code is [already ordered](step-cost.md) | Not built |
