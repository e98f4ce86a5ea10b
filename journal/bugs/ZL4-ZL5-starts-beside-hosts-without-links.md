# ZL4 and ZL5: starts chose hosts that accept no link

**Found by** an independent test of placement, run by a model.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| ZL4 | With two racks, all starts failed while one accepted no link | A planned backup had to be in another rack if that had any live host | Only a host that accepts links counts | `a_planned_backup_shares_a_rack_if_no_other_rack_accepts_a_link` |
| ZL5 | A quarter of the starts through such a host took 13 s | An agent whose links all failed ignored that, and chose itself | It marks its own host | `hosts_with_failing_links_are_the_last_resort_unless_all_links_fail` |

**Cost.** A match that starts or migrates meanwhile has both members in one rack, until links to another work again.
