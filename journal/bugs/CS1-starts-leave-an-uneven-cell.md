# CS1: a fifth of a burst of starts is forwarded to other cells (open)

**Found by** an independent reading of changed tests, run by a model. The test of that bound had become an expected failure that accepted any count.

**Cause.** An agent spreads its starts over all cells once a scan shows one cell 7% from the mean, until the burst ends. I printed each such scan for the four seeds.
Two seeds had none, and one had six. In the fourth, a cell of 29 hosts was 7 to 12% above the mean from 11 to 68 matches a host, and about 100 scans saw that.

So the fallback does its job. I infer that the hosts of that cell get more requests, since 110 load processes share 400 hosts unequally. Follower sets only change the random draws.

**Not changed.** A higher threshold would let a cell exceed the 10% that the same test demands of each host.

**Test.** `balances_cells_with_follower_sets_whose_agents_scan_in_phase` now demands the balance of all four seeds, the bound of three, and at most 13,000 forwarded starts of the fourth. Only the bound of that seed is expected to fail.
