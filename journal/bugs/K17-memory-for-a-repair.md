# K17: a large admitted match has no host for its repair

**Found by** an independent test of replication, run by a model, together with [F7](F7-drift-on-full-hosts.md).

**Causes and fixes.**

| Cause | Fix | Test |
|---|---|---|
| Admission counted the mean request, so a large match could start with no room for a spare | Two hosts must have its memory free after the loss of any rack | `admits_a_match_only_if_two_hosts_have_its_memory_after_the_loss_of_any_rack` |
| Spares of other matches kept their memory while players waited | Hosts publish the memory of their spares. As its last resort, a repair goes to a host that ends some | `a_repair_that_finds_no_free_memory_ends_the_spare_of_another_match`, `only_a_repair_takes_the_memory_of_spares_and_only_as_its_last_resort` |
| On the only other host, the replaced member and its successor both counted against `memory_capacity` | The successor may exceed it, if the machine has the memory | `a_backup_is_replaced_on_its_own_host_at_memory_capacity` |
| A match lost its spare and a member, and members of later matches left no host with its memory | Heartbeats ask one partner for the memory. Its rebalancer turns members into spares by changes of roles, and no other rebalancer refills it | `members_of_other_matches_leave_a_host_for_a_repair_that_finds_no_memory` |

**Measured** on 7 hosts with a `failure_timeout` of 500 ms, one match of 95% of a host and 24 of 2.4%: the last fix ended the freeze after 2.1 and 2.6 s in two runs. Without it, the match was still frozen after 20 s.

**Still open.** Those moves start after up to 1.5 s and take 0.1 s each, so more than about 15 exceed 3 s. The match stays frozen if no host can move enough members, because their matches have named hosts or no ready spare.
`repairs_a_large_match_whose_spare_is_lost_after_small_members_have_filled_the_hosts` is expected to fail.

A repair moves no survivor, and repairs run in any order. So admission could exclude that state only by keeping the largest request free on nearly every host: one match of 90% of a host would leave the
cluster 10% of its memory.

**Cost.** A match that no third host can hold is now refused in a cluster of three or more hosts. An evicted spare is replaced only once a host has room. Reservations can briefly exceed `memory_capacity`.
Heartbeats and liveness records have one more number, and heartbeats the optional request. Each moved match has one migration and loses its spare.
