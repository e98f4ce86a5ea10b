# WO2, WO4, WO8: alerts that did not fire

**Found by** an independent test of the operator's tools, run by a model, with a real Prometheus.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| WO2 | No `UnderstudyMatchLost` while both hosts stayed down, or after they returned late | The rule saw only recorded losses, and `increase` misses a counter that starts at 1 | One agent counts the listed losses, and the rule also takes a new series | `a_metric_counts_a_loss_that_is_not_recorded`; `alerts_test.yml` |
| WO4 | With three racks, starts were refused at 67%, below the 85% of `UnderstudyCapacityLow` | The rule ignored the reserve for a rack, and memory | The agent runs its admission rule with 85% of the capacity | `reports_low_capacity_before_it_refuses_a_match` |
| WO8 | A loss that a backup recorded was not counted | Only a primary counted an end | The member whose claim was stored counts it | `a_backup_counts_the_end_that_it_records` |

The rule for WO4 was not written in PromQL, since it would repeat the logic of admission.

**Cost.** While a host is down, one listing of all matches every 30 s for each compatibility class.
