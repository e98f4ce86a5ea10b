# The switch to the quorum protocol

**Problem.** `core::quorum::Node` was tested, but had never run with a process. `Replica` had its own protocol of two members and spares, in which
timeouts decided some votes, so a damaged replica could win (NC1, WV4, YH4, QE3, QP1). The [architecture](../docs/architecture.md#replication) has the rules of the result.

## Decisions

| Question | Decision | Rejected |
|---|---|---|
| How to switch | Fix the interface and delete the old protocol in one commit. `Replica` keeps sessions, clock, files, signals and artifacts, and drives the node. `core/src/replica/` went from 12,087 to about 6,000 lines | Both protocols behind a setting: every driver and checker would exist twice |
| A successor outside the route | Released clients know three addresses. The route names the primary, the backup and one more live follower, and changes at most once a second. A follower also answers the packet of a player with a locate reply for the later epoch. In the simulator, the gap is under 400 ms with that and 1,654 ms without | A longer route, which released clients cannot read |
| A vote without two equal results | Wait 15 s for a silent or computing replica. Time never shows which one is damaged | The old timeouts of 0.6 to 2 s. They were the cause of YH4 and WV4 |
| Agents of `fea19856` | A match aims for two members while one is up; see [the record format](match-record-format.md) | |
| The files of an aborted match (RS1) | The final replica finishes its running step before the export, and the output includes that step | Export from a member between steps: there may be none |
| Takeovers that only players ask for | `Replica` keeps their backoff, and needs a report that is later than the delay | |
| The end after an exit | Only a released exit is recorded | A follower's own exit, which may be damage |

The 15 s are a cost. With two members, a primary that spins is replaced after 16 s, where it took 0.6 s. With four members, one such replica costs under 300 ms.

## What failed with a process

The node's own tests have no sessions, hosts or slow copies. The ported scenarios found these faults.

| Effect | Cause | Fix |
|---|---|---|
| A match that had exited was recorded as lost | The exit was forgotten with the process | The replica keeps a released exit |
| A freeze of 700 ms after a hand-over, and a false undecided vote | The successor waited for removed members to offer themselves | The former primary names its learners. The successor waits until all members have answered twice |
| A damaged primary won with its own copy | A copy whose certification was waived supported the memory of its source | It supports nothing until the comparison is made |
| An intact voter was overwritten | It counted as stalled before its memory had been compared | It is overwritten only after a whole pass |
| 22 takeovers in a row | A follower claimed against a primary that it heard, while its failure detector lagged | A verdict from before the epoch has no weight while the primary is heard |
| A release stalled | A further digest entry for a released step kept its verifier from being named for the next step | That entry is not appended |
| A hand-over after a queue of 15 to 30 ms on one path | Reordering and the verifier's computation counted as slowness of the primary | Neither counts |
| A freeze of 363 ms before a repair | The backoff of the search for a further host also delayed repairs | It does not apply to them |
| An idle program saw 0.5 s of a freeze (UH5) | An idle primary noticed late that it had no quorum | It asks a suspected follower for an answer, and stops the clocks after 50 ms without one |
| A primary whose long datagrams were lost froze its match until the fault ended | It replaced its members with a copy that its log did not reach either | While several members answer and none gets the log, it waits 2 s for a hand-over |
| A primary that received nothing took the match back | Its silence timeout expired before its successor had removed it | That timeout is doubled for it |

Three attempts failed:

- An exchange of the primary with a member first prepared that member, and required it to be responsive. That starved the claim which stores the counts of votes, for a freeze of 15 s. The exchange is now claimed at once.
- The successor first waited for one report of each member. A reordered offer then came too late.
- A start waits 130 to 315 ms after its last copy (Redis, debug build, loaded machine), since a learner runs and reports its memory digests lazily, one keepalive at a time.
  Making `get_demand` require the released step that ends the scan cut the simulated start from 320 to 189 ms. Three simulator tests then failed, one of them on P6, for causes that are not known yet:
  `failover_on_a_slow_link_keeps_a_spare_that_can_catch_up_within_3_s` and two in `isolated_hosts.rs`.

## Open

| Missing | Consequence |
|---|---|
| The overdue tick during the claim | A takeover needs two round trips after the claim, and one more if the claimant lacks entries |
| Learners in the record | A removed member that is paused while the primary crashes cannot vote |
| A digest from a lazy follower whose drift breaks its sessions | It is repaired, but not counted as a drift |
| A test of redirects behind a NAT | A player may have no path to the fourth member until it sends there |

## Open after the switch

- **The freeze after the loss of a primary is worse than in `fea19856`**; [performance](past-benchmarks.md#against-release-020) has the figures. The reported detection has a median of 64 to 72 ms, against 44 to 49 ms,
  and the longest freeze comes with the fifth failure. The two builds may not count the detection from the same moment, and the cause is not traced. On a loaded machine with etcd, one run of
  `failover --concentrate --hosts 8 --matches 40 --players 8 --input-rate 250 --failures 3` gave p50 73 and p99 100 ms, against 77 and 99 ms; and 42 and 57 ms after the loss of a backup, against 78 and 96 ms.
- **A start is about 300 ms slower**, since a lazy copy reports its memory digests late. Reporting them as soon as the scan ends cut a simulated start from 320 to 189 ms, but broke three tests, one of them of P6, so it was dropped.
- An independent test ran 31 random campaigns with about 940 faults, 63 of them double deaths, on builds up to `5cf940d6`. It found no violation of P1 to P4. Two campaigns with unlimited crashes lost three matches,
  and their logs were not kept, so it is not known whether P6 covered those.
