# Verified commit against commit on receipt

## Problem

The primary releases a step once the backup has run it and produced the same digest. It could release the
step as soon as the backup has the record. That saves the wait for the backup's process.

Commit on receipt is in commit `2d7b706` (`UNDERSTUDY_COMMIT_ON_RECEIPT=true`), which `1fdf62a` reverts.
There the backup acknowledges both on receipt and after the step, digests are compared after the release,
and a backup seals only once it has submitted all that it received.

## Method

The entries on [log ahead](log-ahead.md), [the transport](log-transport.md) and
[input batching](input-batching.md) share these runs of `scripts/compare-alternatives latency`.

- Ten clusters of 4 hosts ran at once on an otherwise idle 32-core AMD EPYC VM, at about 14 busy cores:
  five variants, the default among them, on `full` and `skewed`. Two such sets alternated three times.
- The script was edited to use `--matches 6 --shards 2 --duration 4` and no pinning. A row therefore has
  about 720 ticks. Medians and CPU repeat well, a p99 varies by 1 to 3 ms, and a p99.9 is one tick.
  The tails compare variants, and are not the latency of a quiet host.
- All variants were built with `WALL_SLEW_DIVISOR = 2` and without LTO. The benchmark waits for the wall
  clock of each match to catch up after its start. A first attempt with the real 2% and 16 matches did not
  finish a round in 240 s. A second attempt lacked `nft`. Neither gave a figure.
- The `skewed` half of the first round of one set did not finish within the 32 s limit of a round.

## Runs

Added latency in ms, for each round. The checker passed in all. No run had a failover.

| Load, commit | Tick p50 | Tick p99 | Reply p50 | Reply p99 | Cores |
|---|---|---|---|---|---|
| `full`, verified | 0.98, 0.84, 0.84 | 3.90, 3.46, 3.33 | 2.52, 2.39, 2.36 | 5.56, 5.01, 5.46 | 1.04, 0.99, 0.97 |
| `full`, receipt | 0.59, 0.54, 0.61 | 2.10, 2.45, 1.93 | 2.05, 2.05, 2.03 | 4.21, 4.28, 4.78 | 1.07, 1.02, 1.00 |
| `skewed`, verified | 1.90, 1.03, 1.62 | 5.54, 4.60, 6.55 | 1.89, 1.88, 1.90 | 4.03, 3.39, 3.80 | 1.60, 1.53, 1.49 |
| `skewed`, receipt | 0.62, 0.62, 0.46 | 3.13, 2.65, 2.99 | 1.51, 1.51, 1.55 | 2.42, 2.79, 2.75 | 1.60, 1.52, 1.48 |

## Choice

Verified commit, although receipt is faster: by 0.3 ms in the median and 1 to 2 ms at p99 on `full`, and by
about 1 ms and 2 to 4 ms on `skewed`. With receipt, players see output that the backup has not reproduced.
If the backup drifts and the primary dies before the digests are compared, the successor continues from a
state that contradicts what they saw. A backup whose process is stuck also keeps committing. This is an
argument, not a measurement: the reference game does not drift.

Part of the gap is not inherent. Sending every record ahead reaches the same p99 on `skewed` with verified
commit; see [log ahead](log-ahead.md).
