# The input batching window

## Problem

A server that wakes on each input runs 2,000 steps a second on `full`, and each step wakes the agent and the
process. A window between such steps saves wake-ups and delays replies. It does not delay ticks, because a
tick includes every input that has arrived.

Commit `2d7b706`, which `1fdf62a` reverts, has a fixed window in `UNDERSTUDY_INPUT_WINDOW_MICROSECONDS`. The
default there is 3 ms, or 0.5 ms while the program answers most inputs at once.

## Runs

The method and its limits are in [verified-commit.md](verified-commit.md#method). The game reads each input
as it arrives, and answers 60 pings a second. Added latency in ms, for each round. The checker passed in all.

| Load, window | Reply p50 | Reply p99 | Tick p50 | Tick p99 | Cores |
|---|---|---|---|---|---|
| `full`, none (1 µs) | 0.98, 0.82, 0.84 | 4.83, 4.08, 3.69 | 1.09, 0.89, 0.99 | 4.11, 3.41, 2.79 | 1.41, 1.57, 1.58 |
| `full`, 1 ms | 1.47, 1.36, 1.34 | 4.82, 3.67, 4.16 | 1.33, 0.88, 0.96 | 4.84, 2.98, 4.29 | 1.10, 1.13, 1.16 |
| `full`, default | 2.53, 2.31, 2.28 | 6.52, 4.51, 5.02 | 1.04, 0.81, 0.85 | 5.30, 3.10, 3.71 | 0.96, 0.99, 1.02 |
| `full`, 6 ms | 3.86, 3.75, 3.64 | 7.81, 6.89, 6.68 | 0.99, 0.94, 0.89 | 4.31, 4.05, 2.93 | 0.74, 0.73, 0.74 |
| `skewed`, none | 0.74, 0.74 | 3.80, 3.40 | 1.39, 1.53 | 8.21, 8.74 | 1.66, 1.64 |
| `skewed`, 1 ms | 1.21, 1.22 | 3.83, 2.68 | 2.41, 1.52 | 4.50, 4.62 | 1.57, 1.56 |
| `skewed`, default | 1.78, 1.80 | 4.41, 4.31 | 1.29, 1.18 | 4.73, 5.56 | 1.53, 1.51 |
| `skewed`, 6 ms | 3.86, 3.68 | 5.20, 6.37 | 1.33, 1.51 | 2.05, 4.56 | 1.31, 1.30 |

## Choice

The default. A reply waits half a window in the median and a whole one at p99, so 6 ms misses the target of
5 ms in every run, for 25% less CPU on `full`. No window costs about 55% more CPU on `full`. The 3 ms default
is the largest of these that can meet the target, and it has no margin on a busy host: two of its three runs
on `full` exceed 5 ms. A window of 1 ms met the target in all runs for 14% more CPU, so it is the value to
try if replies matter more than density.

"Default" in this entry is that of `2d7b706`. Later work on the sequencer changed the windows, and these runs
were not repeated with it.

## With four members

`bench latency` at `786423c2` added 4.04, 4.06 and 4.19 ms to replies at p99 on an idle VM, and 1.38, 1.48 and 1.68 ms to ticks. The limits of T7 are 4 and 1 ms beyond a round trip.
The window of 3.2 ms and a commit are the floor of a reply. A window of 2.9 ms would meet the limit with 10% more steps (computed), where the CPU of a waking game is 7% below its own limit, so I left it.
A tick needs the wake-ups of two processes and of three shards in a row. I tried nothing for it.
