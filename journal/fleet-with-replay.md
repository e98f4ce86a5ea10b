# Forty hosts with the replaying spare

## What happened

The figures are in `docs/performance.md` of this commit. The simulator had predicted a p99 of 150 to 440 ms for 400 hosts, and no false verdict. Forty real
hosts under constant pauses had 2.3 s, thousands of false verdicts and 21 violations of P5. Without pauses they had 0.8 s, on a farm whose unprotected control had
348 ms. Page staging had 0.7 s for a rack on another day ([page-staging-figures.md](page-staging-figures.md)), so **no gain is shown at this size**. The two builds were not run on the same fleet.

A first attempt was lost: 6,000 starts took more than the 420 s that I had allowed. Two players at 60 inputs/s also saturated a load machine, so the later runs have one at 30.

## Causes

My first guess was that copies at idle priority starve on saturated hosts. The six hosts that I sampled were only 36 to 69% busy, and never above 95%.

Under constant pauses the mean reconfiguration sent 1.7 to 3.2 MiB, so 5 to 10% sent a whole snapshot. Two causes fit:

- A pause uses the spares of 300 matches, and the next pause begins as that host returns. Among 40 hosts it hits a member of 5% of them. Among 400 that is 0.5%.
- A copy for a new spare starts 350 ms after a loss (`SPARE_REPLACEMENT_DELAY`). A pause affects 450 matches, so it asks for 14 GiB of copies every 2 s, which is
  more than all tunnels carry. Full tunnels then delay heartbeats, and each false verdict asks for more copies.

The simulator showed no false verdict, but its model has no limit on CPU.

## A longer delay before copies did not help

To test the second cause I built `2f6ae12` with `SPARE_REPLACEMENT_DELAY` at 3 s, which outlasts a pause, and ran the first three failures again under constant pauses. That one-line change is not committed.

| Delay | p99 in ms: host, rack, leader | Pauses | Mean sent | Reconfigurations without a fault | Violations of P5 |
|---|---|---|---|---|---|
| 350 ms | 1,886, 1,942, 1,919 | 1,692 | 1.7 to 3.2 MiB | 3,176 in 226 s | 21 in 226 s |
| 3 s | 1,316, 1,470, 2,210 | 1,586 | 1.9 MiB | 2,035 in 118 s | 21 in 118 s |

So background copies are not the main cause, and the delay stays. The whole snapshots remain. Next I would try, in this order: a longer failure timeout on these VMs, to
separate false verdicts from the rest; waiting briefly for a returning member instead of sending a whole snapshot; and letting a paused primary rejoin without pages.
