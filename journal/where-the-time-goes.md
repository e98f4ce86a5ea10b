# Where the time goes

[A later run](full-fleet.md) has the table of the faster code.

## The question

Do 3,000 takeovers among 60,000 matches on 400 hosts meet T4, do two racks and a zone lose nothing, and which phase and which resource does the freeze consist of?
One machine carries about 2,000 `small` matches, and 40 hosts are one cell with one etcd cluster. Only 400 hosts have the claims of 380 survivors at once.

## The runs

The release build of `d7416f98` ran twice on the same 476 AMD EPYC VMs, with [the fleet script](../docs/benchmarks.md#a-fleet): 400 hosts of 4 cores in 3 zones, four clusters of etcd 3.4.23 with members of 8 cores, and 64 load machines.
Each `small` match had one player and `--io drain`, and 50 further matches started and ended each second. The cluster cost 740 core-hours, 200 of them before its first command, so **each figure is from one run.**

| Run | Matches | Racks | Takeovers of a rack | Faults | Control, p50 and p99 |
|---|---|---|---|---|---|
| Full | 58,976 `small`, 1,024 `skewed` | 20 | 3,000 | Host, rack, rack with an etcd leader; then under constant pauses a rack, two racks, a zone | 39, 73 ms |
| Light | 17,488 `small`, 512 `skewed` | 6 | 3,000 | Two racks in turn, one with an etcd leader, one under pauses | 36, 84 ms |

The number of matches and hosts is full size, but **the matches are not the brief's**: these VMs cannot carry 64 players a match. All traffic passes through two tunnel processes on the VM's own cores, with an MTU of 60,000.
A round trip takes 2 ms at best. It took 10 ms at the median and 45 ms at p99 in the full run, and 4 and 45 ms in the light one. Clocks were aligned by probes, and drifted by 3 ms at the median and 11 ms at most.

Five load machines of the full run lost 5 to 12% of their own probes, where no other lost over 0.2%. Four of them had the most stolen CPU, 26 to 56%. 1,558 of their players stopped receiving updates.
One machine of the light run had no network for 7 s. **The freezes below omit the matches of these machines**; the checks of P1 to P4 include them.

## The table

The loss of a rack. Times are in ms from the failure. "Hosts" is when half, 90% and the last of the hosts that took over had finished a phase for all their matches. "Match" is the length of the phase, at p50 and p99.
The light run's column is its second rack, which came 8 s after the first had restarted.

| Phase | Limit: ends at | Full: hosts | Match | Light: hosts | Match |
|---|---|---|---|---|---|
| Detection | 20 | 126, 162, 344 | 109, 181 | 76, 110, 126 | 44, 112 |
| Claim | 41 | 217, 259, 407 | 87, 150 | 134, 204, 242 | 49, 154 |
| Seal and catch-up, until the first commit | 45 | 396, 723, 1,473 | 114, 523 | 174, 254, 352 | 33, 123 |
| First output | 45 | 410, 728, 1,473 | 0, 107 | 175, 260, 389 | 0, 16 |
| Players' switch | 46 | 401, 704, 1,308 | 9, 43 | 178, 266, 391 | 2, 26 |
| **Gap at the players** | **55 at p50, 79 at p99** | | **332, 776** | | **152, 304** |
| All members back, in s | 1; 7 with the wait for a return | 19, 34, over 40 | | 9, 12, 22 | |
| Start of all matches, in s; by load machine | 10 and 3 | 124, 137, 145 | 2.3, 11.8 | 28, 35, 37 | 1.0, 2.5 |

So the p99 is **ten times the limit at full size, and four times in the light run.** The agent reports the first output when its shard next handles the match, which on a busy host can be after the player has it.

**How the limit is counted.** A follower claims after 20 ms of silence, and the leases end at 30 ms, during the claim. A claim needs two round trips of 2 ms and two fsyncs of 1 ms, and the last of 750 in one etcd waits 15 ms, at [20 µs each](arbiter-claims.md#roofline).
The seal and the first commit are a round trip each, and the update half of one. The gap adds up to one tick of 33 ms before the failure. A survivor receives 32 copies of 1.5 MiB, at the 45 to 100 MiB/s of [these tunnels](scale.md); a silent follower is first awaited for 3 to 6 s.
The starts move 675 MiB to each host. The control shows that these VMs reach 73 to 84 ms without any failure.

**What the machines did until 90% of the hosts had finished,** in percent of their cores. It is measured every 25 ms from `/proc/stat`, `schedstat` and the devices' counters.

| | Full: takeovers | Copies | Starts | Light: takeovers | Copies | Full: etcd leaders | Light: etcd leaders |
|---|---|---|---|---|---|---|---|
| Computing: shards | 22 | 22 | 16 | 16 | 12 | | |
| Computing: heartbeats, the rest of the agent, or etcd | 4 | 4 | 5 | 5 | 5 | 25 | 31 |
| Computing: match processes and kernel threads | 20 | 21 | 17 | 12 | 12 | 5 | 3 |
| Sending: the tunnel | 27 | 27 | 26 | 26 | 26 | 12 | 14 |
| On disk: iowait | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 3 | 4 |
| Stolen by the hypervisor | 10 | 10 | 10 | 5 | 7 | 5 | 1 |
| Idle | 16 | 16 | 26 | 36 | 38 | 51 | 48 |
| Threads that wait for a core: the two shards, or etcd | 0.93 | 0.96 | 0.77 | 0.62 | 0.57 | 0.82 | 1.05 |
| Sent, in Mbit/s and packets/s | 75; 31,000 | 79; 30,000 | 74; 22,000 | 45; 21,000 | 63; 14,000 | 57; 17,000 | 114; 24,000 |

The full run's hosts were as busy before the failure, so a takeover got no CPU but that of other matches. Each shard waited for a core as long as it ran. In the light run the hosts had idle cores, and waited for silence, etcd and each other.

**Why the last were last.** The last tenth of the hosts, by their slowest takeover:

| Failure | Half, 90%, last | Gap: p50, p99 | Cause |
|---|---|---|---|
| Full: host | 609, 759, 835 | 518, 782 | Its cell used shard 0, so a claim took 249 ms |
| Full: rack | 401, 704, 1,308 | 332, 776 | More work: 15 takeovers against 9, and a seal of 587 ms against 192. The second last had 43% stolen |
| Full: rack and the leader of shard 0 | 370, 1,160, 2,452 | 336, 1,654 | Two elections: a claim of 1,075 ms against 133 |
| Full: rack under pauses | 508, 921, 1,875 | 365, 1,031 | A seal of 849 ms against 282, with 14% stolen against 9% |
| Full: two racks | 677, 1,496, 2,182 | 443, 1,209 | Detection of 649 ms against 152, and a players' switch of 497 ms against 11. The cause is not known |
| Full: zone | 1,647, 3,547, 6,402 | 986, 3,578 | A seal of 2.7 s against 0.9. A match with two dead members needs a second claim, and shard 0 was overloaded |
| Light: first rack | 261, 536, 1,108 | 210, 560 | A seal of 484 ms against 87, on hosts that were 39% idle and so waited for others |
| Light: second rack | 178, 266, 391 | 152, 304 | More work: 22 takeovers against 13, and a seal of 126 ms against 44 |
| Light: rack and the leader | 205, 579, 5,511 | 153, 681 | The election. The last takeovers came 4 to 5 s after the failure, but their players had no gap over 2 s |
| Light: rack under pauses | 170, 357, 690 | 145, 355 | A players' switch of 190 ms against 15 |

## The promises

**P1 to P4 held, and nothing drifted,** in 4,753 match-hours of the full run and in the light run. The light run also kept P5 and lost no match.

**The full run broke P5:** 1,174 gaps exceeded 3 s, and the longest that ended took 13 s. 838 began with the zone, and 686 of those were in the three cells of shard 0. 133 others came with the removal of one of three hosts, two of which had over 35% stolen.
About 500 ended with a takeover that was claimed 2.25 to 2.75 s into the gap, without a suspicion. That fits the report of a single player, but the logs do not name the trigger.
One match had 17 epochs in 16 s without output, between two hosts. [Both symptoms were later reproduced](late-shards.md) on shards that are always late.

**Six matches did not resume after the zone.** Four had lost a member to a pause one second earlier, with a claim that only a match of three needs, so they probably had two members left, both in the zone.
For the other two I cannot tell. The agents' reports timed out and the listing failed, so **T13 is not shown for a zone.** Two racks lost nothing.

## What was changed

**Shard 0 made the tail of the claims.** It also serves the statuses, histories, events and lookups of the whole fleet: 1,100 proposals and 20,000 reads a second, against 500 and 6,000 in the others.
In the light run's second and last rack, the median claim took 108 to 148 ms in three of the twelve cells, and 24 to 57 ms in the other nine. In the full run's two racks it was 352 to 408 ms against 37 to 74.
I inferred from their number, and from the loss of the leader, that those three are the cells of shard 0.

| Option | Verdict |
|---|---|
| **With four or more shards, shard 0 gets no new match** | Chosen. The other three get a third more claims each. It changes no stored format, and shard 0 remains the last resort |
| Store the status in the shard of its match | It spreads the load, but puts it in front of all claims. A listing would need a second join across shards. Not built |
| Write statuses less often | They are paced to 1,000 requests a second already. Not built |

**Each restarted agent listed all matches twice:** once for lost matches, and once for pointers that a restore has removed. It began again after each timeout of a page. When the 67 hosts of a rack restarted, the members of shard 0 together sent
0.8 to 2.0 Gbit/s for at least 16 s, against 55 Mbit/s before, and lost their leader. In the full run the scans of 20 to 40 hosts lasted through the two racks and the zone. Both scans were added as bug fixes after the last large run.

| Option | Verdict |
|---|---|
| **One agent scans for all that asked before it began** | Chosen. The key `scans/KIND` numbers the scans, so a rack causes about two of each kind. An agent takes over after 100 ms for each host |
| Only the host with the latest registration scans | A cordon rewrites that record too, and its agent does not scan. Not built |
| A random delay before the scan | The same bytes, later. Not built |

**Neither change has run on 400 hosts,** for lack of budget. On 40 hosts in 6 racks, with four shards of 4 cores a member, 3,000 matches and the same 50 starts a second, `d7416f98` alternated with itself plus both changes.
Each run lost three racks of 7 hosts, which made about 2,000 takeovers. Every promise held.

| Three runs each | Before | After |
|---|---|---|
| Further MB that etcd sent in the 4 s after the restart of a rack | 71 to 82 | **16 to 30** |
| Claim, p50 in ms | 31, 21, 22 | 27, 25, 23 |
| Claim, p99 | 95, 60, 58 | 85, 66, 54 |
| Gap at the players, p99 | 465, 293, 269 | 321, 323, 313 |

The bytes are the gain of the shared scans: two scans instead of seven. With 67 hosts I expect two instead of 67. **No gain in time shows at this size,** where shard 0 has half the load and the scans are 57 times smaller.
So the reason to empty shard 0 is only the difference between the cells of the large runs. The other shards showed no cost of their further claims here.

## What stands in the way

| Cost | Measurement | Next step |
|---|---|---|
| The hosts lack CPU | 84% used or stolen before any failure, and a match's longest gap in 4.5 s without one is 118 ms at the median. The tunnel takes 1.1 cores, as much at 12,000 packets a second as at 30,000 | Hosts of 8 cores, which the limit of 2,048 cores excludes at this size |
| Takeovers without a fault | 11,800 in the 29 s before the first failure of the full run, 9,000 of them without a suspicion, as hand-overs for slowness are. The hosts then had 2 to 308 primaries. The light run had 25 a second | [A stricter rule](slow-hand-overs.md#on-40-hosts) removed few of them. Limit the share of its primaries that a host hands over at once, and log the trigger of each takeover |
| Detection | 109 ms at full size and 44 ms in the light run, against 20 | It follows the noise, and a round trip has a p99 of 45 ms. Less would cause more false takeovers |
| Seal and catch-up | 114 ms against 4 at full size, and the largest part of most tails | It takes several turns of shards that each wait for a core. Takeovers could go before the ticks of other matches |
| The claim outside shard 0 | 30 ms at the median, against 14 | Each leader serves 5,000 reads a second before any failure, and etcd takes about 1.4 of its cores. By my count most are the probes of hosts that have no match there |
| Copies | 12,000 need 34 s at full size, although the links are nearly idle | They run at idle priority, and a host above 60% refuses a fourth member |
| Starts | 414 a second, and 2.3 s each | Not analysed. The light run's 491 a second, on hosts that were 45% idle, point to shard 0 |
| Moves for balance | 76,000 reports in the light run, mostly after a rack had returned empty | Refilling three racks needs about 27,000 moves, and a move has one or two reports. The full run had 2,900. Not changed |

## What failed

- I first took the 1,565 players without updates for lost matches. The agents' reports showed that the matches played on, and 1,558 of the players were on five machines.
- A rehearsal on 10 hosts had 28 freezes of 5.7 s. The two survivors of a zone had paused for 6 s in turn, which the checker cannot know.
- That rehearsal showed that one load machine cannot carry 1,500 bots safely, since a tunnel has one thread. 940 were still too many for a VM that loses half of its CPU.
- `bench load` collects the agents' reports for 20 s, which did not suffice for 60,000 matches. The phases therefore come from the agents' logs.
