# When a slow primary hands over

## Problem

A primary handed over after about 300 ms in which it was late by 10 ms or more, to any host below 85% of its CPU that had no slow primary. Two runs showed that this is too eager.

- With 60,000 matches on 400 VMs that were 84% busy, there were 210 takeovers a second without a suspicion, probably such hand-overs ([where-the-time-goes.md](where-the-time-goes.md)). Every host was late that often, so a move gained nothing, and cost a claim and a short freeze. Hosts ended with 0 to 261 primaries.
- The limits ignored `failure_timeout`. With 80 ms, 40 noisy VMs had a third as many false takeovers, but as many hand-overs (972 against 876). On a noisy test machine, a match with a timeout of 500 ms moved twice in 4 s.

## Options

Only the last two were built.

| Option | Assessment |
|---|---|
| No hand-over to a host above 60% | In a busy fleet a starved primary would stay, which is worse than a dead one |
| A host stays marked as slow for twice as long each time | The churn ends, but again no starved primary can leave, and the primaries stay uneven |
| Limits in units of the adaptive timeout of the successor | Heartbeats have a thread of their own, so they do not show the waits of shards |
| **The limits are proportional to `failure_timeout`** | The default is unchanged. A blocked process gets the same time as a silent one |
| **A host above 60% takes a match only for delays four times as long** | That is 40 ms, more than a tick. A starved primary still leaves, after about 1 s |

## On 40 hosts

6,000 matches ran on 40 VMs of 4 cores, once with each build, for 20 s without a fault and then with the loss of a rack. **The new rule gains little there, and the primaries stay as uneven.**

| | `d7416f98` | With both changes, and the other commits up to `ee1e4fe5` |
|---|---|---|
| CPU used, and stolen | 73%, 5% | 73%, 8% |
| Takeovers without a fault; without a suspicion | 353; 329 | 316; 229 |
| Hosts with fewer than 20 primaries; the most on a host | 5; 217 | 8; 248 |
| Longest gap of a match in those 20 s, p50 and p99 in ms | 126, 321 | 140, 394 |
| Gap of a takeover from the rack | 200, 452 | 279, 617 |

The later build had more stolen CPU, so one run each does not show that it is slower. Few matches moved twice. Instead, hosts with ordinary stolen time lost 20 to 80 primaries each.
I infer that all primaries of a host become slow together and leave together, although the departure of a few would relieve the rest. The logs do not name the trigger of a takeover, so that is not confirmed.

## Storms

The simulator confirms that with [busy shards](late-shards.md#the-model): 8 hosts with 30 primaries each run for 15 s, with `--advance-microseconds 25`.
"One slow" has `--shard-wait-microseconds 300 --stolen-percent 0` and a `--slow-host-factor` of 5, 5 and 6. "All noisy" has `--shard-wait-microseconds 4000 --stolen-percent 20`. Each cell has three runs.

| Option | One slow: hand-overs | All noisy: hand-overs | Primaries on a host | Longest gap in ms |
|---|---|---|---|---|
| One limit for all primaries | 18, 18, 30 | 88, 68, 41 | 3 to 64, 0 to 44, 15 to 65 | 280, 241, 175 |
| Each waits for a random time of up to 8 s, which shrinks with its mean delay (`05b827dc`) | 17, 14, 21 | 82, 60, 54 | 3 to 64, 0 to 52, 14 to 84 | 288, 278, 207 |
| Each tolerates delays up to a random length of 10 to 40 ms | 5, 4, 14 | 30, 19, 12 | 16 to 43, 17 to 35, 24 to 37 | 280, 251, 182 |
| **The same, and a fresh report of the successor** | 5, 4, 14 | 15, 10, 11 | 23 to 45, 22 to 35, 25 to 41 | 280, 241, 184 |
| Permits of the host for a share of its primaries | Not built. Relief shows only after 300 ms or more, so a starved host could not be left in 500 ms | | | |

A wait only postpones the storm: a departed primary stays as a follower, so the host is rarely relieved of all delays. With the tolerance, the share that leaves follows the length of the delays, and needs no state of the host.
A host that is 10 or 30 times slower loses all its primaries under each option, with the same longest gap of 284 and 663 ms. Delays by lost packets have no tolerance. The price is that half of the matches stay on a host that is steadily late by 25 ms.

**Hosts also become slow together,** as the survivors of a zone do. With real agents that were all throttled at once, 105 to 134 of 150 matches moved within two seconds, each on a report from before the load.
The successor must now have answered a request that was sent after the primary became slow. In the simulator, 15 or 16 of 16 matches moved before and none after, and the longest gap fell from 1.7 to 0.9 s.
That delayed the hand-over from a shard with turns of 110 ms from 0.35 to 0.56 s. A host therefore counts as slow at three quarters of the sum that a hand-over needs, which gives 0.45 s, and one move in 160.

## Tests under stolen CPU

A script froze the threads of the tests on 1 to 8 random cores, for 35 ms on average and up to 250 ms, about ten times a second. Three tests of the `cluster` suite failed.
Two benchmarks gave up because the wall clocks, which regain 2% a second, never caught up; they now measure, and note the lag. A test of system files took the primary after a false takeover for the first one, and now names that.
