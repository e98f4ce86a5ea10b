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

## The second attempt, beside the release

[returning-hosts.md](returning-hosts.md) has the changes. These four runs used the same 40 VMs, one after the other. Failures were 36 s apart, and pauses of 2 s every 2 s began before the fourth.

| p99 in ms | Host | Rack | Rack and etcd leader | Rack under pauses | Violations of P5 | Without a fault | Spares made a second |
|---|---|---|---|---|---|---|---|
| `39055b7` | 407 | 549 | 624 | 2,989 | 7 | 20 | About 45 |
| `568eb75`, with a fifth failure | 188 | 226 | 2,715 | 1,682 | 12 | 3,623 | |
| `7462345`: few copies to a busy receiver | 359 | 280 | 3,136 | 2,254 | 14 | 2,509 | 30 |
| `ed7e624`: six copies at once | 268 | 776 | 323 | 1,629 | 1 | 3,288 | 50 |

The medians were 106 to 204 ms, against 252 to 412 ms for the release. The long freezes were matches that still lacked a spare 36 s after the previous rack loss; the release had all of them after 22 to 26 s.

My first guess was that hosts which had returned empty received too many copies. They did, but avoiding them showed no gain by itself. The debug log then showed that a copy took 2.6 s, and never much less than the 2 s
to which it is paced, so three at once carried only 38 MiB/s. Six took 3.1 s each. They may also disturb play more: one rack loss had a p99 of 776 ms, and its unaffected matches 668 ms.

Six at all times failed the simulated fleet test at its seed, although over 12 seeds it was no worse than three (1 of 23 losses over the limit, against 3 of 22). A variant that went to six as soon as any copy had run for a second
failed it too, probably because a pause makes every running copy look slow. `18fc73a` goes to six only while most copies take over a second, and passes. I would not have looked for that rule without the failing test, whose result
depends on its seed, so its pass says little about the rule. `92281b8` has that rule, and its run on new VMs is the one in `docs/performance.md`.

400 and 1,000 hosts were not run, because this step still breaks P5. A trial with 16 hosts of 4 cores and 150 `small` primaries each had gaps of 120 to 220 ms at the median without any failure, so 400 such hosts could not carry 60,000 matches in time.
