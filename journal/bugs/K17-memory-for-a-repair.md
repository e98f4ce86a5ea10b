# K17: a large admitted match has no host for its repair

**Found by** an independent test of replication, run by a model, together with [F7](F7-drift-on-full-hosts.md).

**Causes and fixes.**

| Cause | Fix | Test |
|---|---|---|
| Admission counted the mean request, so a large match could start with no room for a spare | Two hosts must have its memory free after the loss of any rack | `admits_a_match_only_if_two_hosts_have_its_memory_after_the_loss_of_any_rack` |
| Spares of other matches kept their memory while players waited | Hosts publish the memory of their spares. As its last resort, a repair goes to a host that ends some | `a_repair_that_finds_no_free_memory_ends_the_spare_of_another_match`, `only_a_repair_takes_the_memory_of_spares_and_only_as_its_last_resort` |
| On the only other host, the replaced member and its successor both counted against `memory_capacity` | The successor may exceed it, if the machine has the memory | `a_backup_is_replaced_on_its_own_host_at_memory_capacity` |

**Still open.** A match can lose its spare and a member: in two failures, or with one of only two racks. If members of later matches leave no host with its memory, it stays frozen until
one has room. `repairs_a_large_match_whose_spare_is_lost_after_small_members_have_filled_the_hosts` is expected to fail.

A repair moves no survivor, and repairs run in any order. So admission could exclude that state only by keeping the largest request free on nearly every host: one match of 90% of a host would leave the
cluster 10% of its memory. Moving the members of other matches would end the freeze, but not within 3 s, and was not attempted.

**Cost.** A match that no third host can hold is now refused in a cluster of three or more hosts. An evicted spare is replaced only once a host has room. Reservations can briefly exceed `memory_capacity`.
Heartbeats and liveness records have one more number.
