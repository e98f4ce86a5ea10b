# The quorum module

[The model](quorum-model.md) has the rules, and [the architecture](../docs/architecture.md#replication) the protocol. This page has the choices that turned them into code, its costs, and what its tests found.
All figures are from a shared VM of 32 cores with a load average of 40 to 110.

## Choices

| Question | Choice | Alternative, and why not |
|---|---|---|
| Scope | `Node` owns the log and its transport too | Only the arithmetic, as `majority.rs` in raft-rs. Adoption, truncation and the search for a binding entry all read the log, so the risky part would have stayed in `Replica`. The price is size: 5,500 lines for the 6,500 and more that the switch deletes, where 2,500 were expected |
| Index of an entry | Its stream offset | A counter would need a second mapping, since retransmission counts bytes |
| A process that is discarded, outvoted or preempted | The replica keeps the log and its promises, and loads a snapshot in place | Removing and adding it takes two claims, and a preemption would freeze the match during an outage of the arbiter |
| When a sealed member answers | At once, with the remainder of its grants | Waiting first would put adoption and catch-up after the lease instead of beside it |
| Fetching entries at the suspicion | Not built | The backup claims first and rarely lacks any. Otherwise it costs one round trip |
| Handing a vote's result to the successor | It repeats the vote | A carried result is more state, and can be stale |
| Actions for the driver | Getters that it reconciles, such as `get_copy_request` | With events, each change of role must remember to cancel what it has started |

## Cost

`cargo bench -p understudy-network --bench replication_datagrams` sends sealed datagrams between four threads over loopback, one syscall each. It was built with the optimised development profile.
The figures are the CPU time of all four hosts for one tick of one match, in three alternating runs. Today's pattern includes the batches for two spares.

| Record | Matches a host | Today | Digest entry to two followers | To all three |
|---|---|---|---|---|
| 100 B | | 3.3 datagrams | 5.7 | 7 |
| | 20 | 43, 38, 45 µs | 52, 54, 45 | 48, 59, 68 |
| | 150 | 25, 24, 22 | 35, 30, 32 | 32, 35, 37 |
| 2,500 B | | 10 datagrams | 12 | 13 |
| | 20 | 66, 64, 59 | 65, 82, 72 | 76, 81, 81 |
| | 150 | 44, 42, 43 | 52, 53, 50 | 51, 56, 45 |

With 150 matches the sockets dropped up to 1.5% of the small and 8% of the large datagrams, so those rows understate the cost. A real NIC, cold caches and shared datagrams are not in the figures.

The step is from 3.3 to 7 and not from 2, and costs 11 to 16 µs a tick. An earlier profile gave 329 µs for a whole `small` match, and about 2,700 µs for a `full` one. Sending the digest entry to only two followers
saves 2 to 8 µs, within the noise, and makes the stall of either wait for a timeout. So all three get it.

The module itself takes 5.5 to 6.4 µs for a step on all four nodes, with encoding, in a release build with warm caches. It allocates nothing. `cargo test --release -p understudy-core --test quorum a_step_with -- --nocapture` prints the time.

## Simulated freezes

The cluster of the tests ticks every 33 ms. It has a round trip of 0.45 ms, a failure timeout of 50 ms, claims of 3 to 13 ms, and foreground copies of 6 to 38 ms. These are no measurements of the product.

| Fault | Median | Maximum |
|---|---|---|
| The primary of three or four crashes | 82 ms | 103 ms |
| Any two members crash | 89 | 130 |
| One follower of four crashes, pauses, starves, hangs, drifts or loses half of its packets, while the arbiter is down | 33 | 36 |
| The primary crashes, and the backup loses 30% | 95 | 172 |
| The primary starves, hangs, loses its process or 70% of its packets | 113 | 424 |
| A member moves | 33 | 33 |

## What the tests found

The seeds check for forks, lost output, two senders, unverified output, a damaged winner, an avoidable loss, and progress. About 300,000 ran on early versions, and 360,000 on the version before the last two fixes below.
Two of those failed. After the fixes, only those two and the 1,000 of CI have run.
Three quarters of them inject faults without regard to what a match can survive; 2% end as a justified loss, and 2% need an operator after the arbiter has lost the record.

No seed found a fork or two senders in the module. They found these, most of which a model without time and policy cannot show:

| Symptom | Cause | Rule now |
|---|---|---|
| A hung follower was removed as silent | Each tick restarted the retransmission timer | It runs from the oldest unanswered request |
| A damaged claimant was the only process left | It sealed by itself after 5 ms, and the intact members discarded theirs | It waits for members on live hosts, for one lease |
| A copy of a damaged primary was certified | Both had crashed, which counted as the end of the program | Only a released exit waives the comparison |
| An uncertified copy took over, and agreed with its source | The source counted as a second execution | It hands over to a certified member |
| A successor ended a vote as undecided | The deciding replica was a learner of its predecessor | No vote ends undecided in the first 0.7 s of an epoch with a vacancy |
| A vote had no effect | Both winners had been removed during a pause | The primary changes the members to itself and a winner |
| A match was recorded as lost beside a usable process | A snapshot was under way, or a comparison was still to come | A loss needs later answers, which say how far they have compared |
| A leaving member was added again, and two replicas shared a host | Learners were promoted whatever their origin | Neither is eligible |
| A sole survivor never got a copy | It counted a learner that it was not allowed to overwrite | That is a vacancy |
| An outvoted member claimed first, and won an undecided vote | It forgot its standing with the epoch | It keeps its low priority |

A review against the model found four more ways to lose a match, each after two takeovers, that 48,000 seeds had not shown.

Eighteen rules were then removed from the source, one at a time. The 1,000 seeds of CI notice 15, and `races.rs` two more: the wait for the new members' logs, and for earlier leases before a change.
The cluster does not notice the absence of the 1% margin on leases, which only a unit test pins. The first fault schedule also missed the joint quorum, so a schedule now injects faults just after writes of the record.
