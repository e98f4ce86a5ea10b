# ZA1: the listed spare shares a rack with a member

**Found by** the audit. `fail_racks_with_etcd_leader` broke the rule `placement` in 6 of 10 runs. Release 0.2.0, which has no second spare, passes.

A second spare can be in the rack of a member, and becomes the first after a failover.

| Cause | Fix | Test |
|---|---|---|
| The status named it at once, 0.4 to 1 s before its successor in a third rack was ready. A listed spare means that a repair is complete, so the next rack was stopped too early, and players waited for a whole copy | The status names it as the second spare, until a search for a third rack has failed. A failover uses it as before | `status_lists_no_inherited_spare_in_the_rack_of_a_member` |
| A primary searched for a third rack only while it lacked a second spare. With both spares in the racks of the members, they stayed there | It searches whenever the first spare is in such a rack | `match_with_two_spares_in_the_racks_of_its_members_copies_to_a_third_rack` |

All five violations that were traced had the first cause.

**Cost.** With fewer than three racks, the spare is listed 350 ms later after a failover, and each match makes one futile placement request in 5 s. When the third of three racks returns, each match copies a spare to it.
