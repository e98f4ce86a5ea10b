# Equal followers for the matches of a shard

## Problem

[Tick groups](tick-groups.md) share datagrams between matches that have the same backup. In a cell of 34 hosts with two shards, 150 primaries gave groups of two or three, and their lazy followers were all different.
So a tick took 3.7 datagrams between hosts on a quiet network. The same load on each of 10, 16 and 40 VMs made a host send 17,000, 22,000 and 30,000 packets a second, and its median longest gap in 5 s was 50, 120 and about 300 ms.

The floor is set by bytes: the 5.7 messages of a tick have 930, which is 0.8 full datagrams.

## Options

| Option | Verdict |
|---|---|
| [Copysets](zones-and-copysets.md#copysets) for the whole cell | Rejected earlier: the busiest survivor gets 3.7 times the takeovers |
| Fill one open set of three hosts with 12 matches, then draw the next | Not built. Sets would overlap at random, so one partner could follow 36 matches and another none |
| The set is a function of the match id | Not built. The first backup would have only two hosts to choose from, so loads would follow chance |
| One phase for all matches of a shard | The last of 75 matches waits 5 ms, so it is used [only where round trips are long](tick-phases-on-slow-networks.md) |
| **Each host divides its partners into sets of three, and gives each shard some sets** | Chosen |

Each partner is in about one set of a primary's host. It therefore follows as many of that host's matches as before, and those are now the same matches on three hosts.
A set is only a preference. Placement first draws a host as before, and takes one of the set instead if that has at most 7% more load, and no busier link. Repairs that players wait for ignore the sets.

## Figures

`most_matches_of_a_shard_share_all_followers_and_the_hosts_stay_balanced` places 5,100 matches on 34 hosts. Each cell gives independent choices, and then sets.

| Racks, zones, shards | Matches whose followers at least four share | Most backups of one host on another | Most followers likewise | Members on a host |
|---|---|---|---|---|
| 20, 3, 2 | 0; 91% | 15; 20 | 32; 40 | 552 to 674; 530 to 666 |
| 20, 3, 8 | 0; 88% | 15; 20 | 32; 33 | 552 to 674; 538 to 680 |
| 6, none, 4 | 0; 94% | 15; 18 | 29; 41 | 568 to 638; 555 to 662 |
| 34, none, 1 | 0; 96% | 13; 11 | 27; 24 | 578 to 626; 565 to 627 |

The worst pair has up to a third more, because unequal zones and whole numbers of sets put some hosts into two. Three hosts that fail together lose matches less often and more at once, as with copysets.
[The measurements of real agents](late-answers.md#figures) include the sets.

## What remains

- A failure or a move replaces one follower of each match by a different host, so the sets of old matches decay. New matches restore them.
- `balances_cells_whose_agents_scan_in_phase` bounds the starts outside the cell of the entry host, for four seeds. That count is chaotic: without sets, 18 seeds gave 258 to 1,388 and once 13,426, above the bound.
  With sets, one of its four seeds gave 12,825. That test keeps its earlier draws, and a second one asserts the balance with sets and is expected to fail on that bound (CS1). The cause of those rare runs is not analysed.
