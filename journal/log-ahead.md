# Log ahead against logging after the step

## Problem

With verified commit, a step's output waits for the backup to run that step. If the record leaves after the
primary has run it, the two run in series. If it leaves before, the backup wakes for steps without output too.

Commit `2d7b706`, which `1fdf62a` reverts, has `UNDERSTUDY_LOG_TIMING=after-step` and `always-ahead`. The
default there is *predicted*: a record goes ahead if 3 of the latest 8 steps with its trigger had output.

## Runs

The method and its limits are in [verified-commit.md](verified-commit.md#method). Added latency in ms, for
each round. The rows of one table ran at the same time. The checker passed in all.

| Load, timing | Tick p50 | Tick p99 | Reply p50 | Reply p99 | Cores |
|---|---|---|---|---|---|
| `full`, predicted | 0.98, 0.84, 0.84 | 3.90, 3.46, 3.33 | 2.52, 2.39, 2.36 | 5.56, 5.01, 5.46 | 1.04, 0.99, 0.97 |
| `full`, after the step | 1.50, 1.30, 1.31 | 4.29, 4.31, 5.50 | 2.50, 2.35, 2.39 | 5.34, 4.96, 5.37 | 1.00, 0.95, 0.95 |
| `skewed`, predicted | 1.90, 1.03, 1.62 | 5.54, 4.60, 6.55 | 1.89, 1.88, 1.90 | 4.03, 3.39, 3.80 | 1.60, 1.53, 1.49 |
| `skewed`, after the step | 3.63, 3.55, 3.81 | 8.32, 6.19, 9.16 | 2.01, 2.02, 2.06 | 7.43, 8.22, 8.35 | 1.53, 1.47, 1.46 |

| Load, timing | Tick p50 | Tick p99 | Reply p50 | Reply p99 | Cores |
|---|---|---|---|---|---|
| `full`, predicted | 1.04, 0.81, 0.85 | 5.30, 3.10, 3.71 | 2.53, 2.31, 2.28 | 6.52, 4.51, 5.02 | 0.96, 0.99, 1.02 |
| `full`, always ahead | 0.87, 0.76, 0.73 | 5.55, 2.43, 3.52 | 2.20, 2.14, 2.06 | 5.47, 4.79, 5.18 | 1.22, 1.23, 1.27 |
| `skewed`, predicted | 1.29, 1.18 | 4.73, 5.56 | 1.78, 1.80 | 4.41, 4.31 | 1.53, 1.51 |
| `skewed`, always ahead | 0.81, 1.40 | 2.21, 2.48 | 1.52, 1.55 | 1.82, 2.55 | 1.79, 1.77 |

## Choice

Predicted. Logging after the step saves 2% to 4% of the CPU, and adds the duration of the step to every tick:
0.5 ms on `full`, and 2 ms in the median on `skewed`. Sending every record ahead costs 17% to 27% more CPU,
and gains 0.1 ms on `full`.

Unexpected: always ahead halves the p99 on `skewed`, in both of its two runs. So the prediction misses some
long steps. A likely cause, not confirmed, is a step that an input triggers and that runs into a due tick.
A better prediction could have that gain without the CPU.
