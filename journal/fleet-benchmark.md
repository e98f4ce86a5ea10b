# Recording 60,000 matches

## Problem

A load machine with 500 matches on saturated hosts wrote 108 MB, because nearly every gap between updates exceeded the threshold of
36 ms. A run of 60,000 matches has about 40 MiB for all its recordings, or 700 bytes a match.

## Gaps

| Option | Verdict |
|---|---|
| A higher threshold | No bound, since saturation can exceed any threshold; and T5 needs the gaps below 100 ms |
| The longest N gaps of a match | A failure in a quiet minute loses its gaps to a noisy minute |
| The longest gap in each bucket of Unix time, every gap with an epoch change, and every gap of 500 ms | Chosen. Exact for affected matches and for violations, and for all others if the failure is on a multiple of the bucket |

A kept gap is two small integers in JSON inside gzip. The test with 120 s of gaps from 40 to 150 ms stays below 150 bytes a match.
I first overlooked the histograms: at three significant digits they have about 8,000 buckets each, in each of 100 files. With 7 bits
a file of 30 matches is 20 KB.

## Time until staged again

Listing all matches once a second moves about 70 MB through etcd each time, during the very claims that are measured. Listing by share
is the same total. The load in the liveness records counts spares that are not staged yet. So each agent has a gauge of its unstaged
primaries, and each share samples a few agents. Starting matches are left out of it, or churn would keep it above zero.

## Which failure explains a reconfiguration

Time alone attributes a false takeover during a failure to that failure. With the names of the failed hosts, a loss counts only if
the lost epoch had a member there.
