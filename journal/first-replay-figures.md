# The first figures of the replaying spare

These were in the manual for `585966a`, before the work in [returning-hosts.md](returning-hosts.md) and [after-the-verdict.md](after-the-verdict.md).
Commands are arguments of `understudy bench`, and the baseline is `39055b7`.

## Freeze

The floor is the failure timeout of 50 ms, one claim and up to one tick of 33 ms. A failover sends a few KiB of log to the spare, so
neither the memory of a match nor the rate of the links adds to it.

### A full host

`failover --concentrate --matches 300 --failures 3` ran on an otherwise idle VM of 32 cores, three times in alternation with the baseline, after one run each that is not counted.

| Freeze in ms | p50 | p99 | Maximum | Staged again | Reconfigurations without a fault |
|---|---|---|---|---|---|
| Current | 111, 103, 168 | 182, 145, **368** | 202, 163, **530** | 10.6 to 12.5 s | 5, 0, 7 |
| Baseline | 231, 235, 227 | 287, 291, 306 | 332, 313, 364 | 7.3 to 7.9 s | 0, 0, 0 |

In the third current run the VM's CPUs waited 490 s for the hypervisor, against 1 to 34 s in the others. The control had a p99 of 36 to 49 ms. The median stages were 66 to 70 ms until
detection, under 1 ms for the spare to catch up, and 13 to 16 ms for the claim. At most 18 KiB were sent. The 300 matches saturate the machine: the bots
sent inputs 196 to 356 ms late at p99, so at times they offered less than full traffic.

On **separate machines**, the failing host had 8 cores, its eight partners had 4 each, and three further VMs ran etcd with TLS. Their traffic
passes through tunnels that use the VMs' cores and carry 45 to 100 MiB/s, with a round trip of about 2 ms. The load was therefore
`load --profile full --matches 300 --players 8 --input-rate 250`, with new matches for each failure. The two builds ran once each, on the same VMs.

| Freeze in ms | Failures | p50 | p99 | Maximum | Sent after the failure | Unprotected control, p99 |
|---|---|---|---|---|---|---|
| Current | 5 | 123 | 192 | 281 | 3 KiB at most | 145 |
| Baseline | 3 | 466 | 671 | 907 | 2.1 MiB | 203 |

After the loss of a primary, the median stages were 64 ms until detection, 3 ms for the spare to catch up and 31 ms for the claim. What
follows detection had a p99 of 109 ms. Some spares were still missing when the failed host was killed 24 s later; the baseline had all after 22 s.


### Smaller clusters

Each figure is the p99 in ms of one run of five failures. Where there are three, the two builds alternated.

| Failure | Command | Current | Baseline | With `--spare pages` |
|---|---|---|---|---|
| Host, `full`, 1 Gbit/s links | `failover --hosts 4 --matches 20 --link-rate 1000` | 103, 99, 98 | 516, 498, 510 | 487 |
| Host, `full`, etcd | `failover --hosts 4 --matches 24 --arbiter etcd` | 100 | | |
| Pause of 2 s, `full` | `failover --hosts 4 --matches 24 --pause 2` | 98 | | |
| Host, `large` | `failover --profile large --matches 6` | 87, 87, 90 | 137, 143, 144 | 134 |
| Host, `heavy` | `failover --profile heavy --matches 2` | 100, 86, 86 | 1,118 | 987, with one match on a busy VM |
| Host, `skewed` | `failover --profile skewed --matches 40 --hosts 6` | 94, 97, 95 | 138, 144, 152 | 151 |
| Drain, three times | `drain --hosts 6 --matches 30` | 47 | | |
| Rack and the etcd leader | `failover --hosts 20 --racks 10 --rack --profile small --matches 200 --arbiter etcd --with-etcd-leader` | 220 | | |

The control had a p99 of 36 to 41 ms. In the last row one claim took 1.0 s, and its match froze for **1,109 ms**. Unaffected matches had a p99
of at most 65 ms, and `large` ones 54 to 70 ms on four cores of a busy VM. The `heavy` runs did not alternate. They have two failures each, and four with pages.

`sweep memory --matches 3` gave a p99 of 78 to 91 ms from 1 MiB to 1 GiB. `sweep link-rate --matches 6` gave 84 to 95 ms from 100 Mbit/s to 10 Gbit/s.


| `sweep failure-timeout --matches 20` | 40 ms | 50 ms | 60 ms | 80 ms | 100 ms |
|---|---|---|---|---|---|
| p50, p99 in ms | 68, 93 | 85, 104 | 90, 110 | 100, 119 | 126, 150 |

A match whose new spare is not ready at a second death must copy its memory first.

| `sweep second-death --matches 12 --failures 2`, maximum in ms | After 0.3 s | 1 s | 3 s | 10 s |
|---|---|---|---|---|
| Current | 295 | 232 | 86 | 91 |
| Baseline | 397 | 253 | 130 | 129 |

### Constant pauses

`storm --matches 40 --players 8 --input-rate 250` pauses one of 8 hosts for 2 s every 3 s, for 10 minutes. It ran once, on a noisy VM whose control had a p99 of 68 ms.
The freeze was p50 71 ms, p99 **138 ms** and at most 201 ms, and unaffected matches had a p99 of 101 ms. A returning host was a spare again within 0.6 s.
The hosts had 0 to 17 members each after the last pause, and 9 to 12 a minute later.

## Fleets

`load --profile full --matches 6000 --players 1 --input-rate 30 --churn 5` ran on 40 hosts of 8 cores in 20 racks, with three etcd members of 4 cores
and 12 load machines of 2 cores. The VMs and tunnels are like those above. Failures were 36 s apart, and each setting ran once.

| Freeze: p50, p99, maximum in ms | No other fault, at `2f6ae12` | A host pauses for 2 s every 2 s, at `c9a6ae2` |
|---|---|---|
| Host | 161, 789, 998 | 153, 1,886, 2,154 |
| Rack | 178, 757, 960 | 196, 2,294, **4,528** (three failures) |
| Rack and the etcd leader | 217, 1,085, **3,081** | 267, 2,109, **3,059** (two failures) |
| Pauses | | 185, 1,692, **4,157** |
| Unaffected matches | 148, 548, 1,096 | 83, 353, 2,978 |
| Unprotected control | 152, 348, 414 | 49, 276, 562 |
| Violations of P5 | **1** | **21** |
| Reconfigurations without a fault | 1,882 in 2 minutes | 3,176 in 4 minutes |
| Starts that failed, of 6,000 | 127 | 5 |

**The default failure timeout is too short for these VMs,** which stall the unprotected binary for hundreds of milliseconds. The longest freezes are of matches that had no
spare, and sent 32 MiB over a busy tunnel. No failure was followed by a moment at which every match had a spare. Under constant pauses the hosts ended with 0 to 445 primaries each.

This protocol has not run on more hosts. The simulator has simulated figures for 400 and 1,000 hosts, and the arbiter's page has the
time of 6,000 claims, which one etcd cluster does not finish within T4.
