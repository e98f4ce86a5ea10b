# Open finds in the latest fixes

**Found by** an independent test, run by a model. No fix has been tried yet.

| Id | How it shows | Cause | Fix to try | Case |
|---|---|---|---|---|
| BL2 | Two members depose each other in a partition, and the process of the winner hangs. Its records discard the only working process: 12 of 12 matches stayed frozen, and were lost once the hung process was killed | `endangers_process` and the claimant's `is_harmful` count a blocked process as usable. The fix of BQ1 covers only a dead one | Withhold conflicting records until the process has finished a step since the follower answered | [Since fixed](BL2-records-of-a-hung-process.md) |
| BL1 | The host of the winner dies after such a partition: 6 s for 384 MiB, against 0.8 s before the fix of CR13 | The loser waits for `RIVALRY_DELAY` and the time of a copy, with no sign that its rival lives | Wait only while the rival shows progress at the arbiter | [Since fixed](BL1-wait-for-a-dead-rival.md) |

BL1 and BL3 are regressions. Their fixes stay, since the earlier bugs were worse: CR13 froze a match for a whole partition, and BA1 recorded running matches as lost.

[BL3](BL3-removed-hosts-return-to-the-roster.md) and [BL4](BL4-stop-and-logs-of-a-lost-match.md) are fixed.

## Cases of release `2517e9da` that still fail

`manual/isolated_host_is_ready.py` (MA5) passed when its fix was written, and failed in both later runs. That fix is reverted, and [a later one](MA5-unreachable-host-is-ready.md) passes.
`replication/rebalanced_members_share_zone.py` (RE8) demands that the first two members are in different zones, which four members do not need. Its failure of a zone stopped no match.
