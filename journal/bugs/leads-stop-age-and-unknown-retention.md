# A repeated stop counted freezes, and a published retention replaced an unknown one

**Found by** an independent test of placement, run by a model, from reading the code. A further such test showed the first as QE1.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| A repeated stop sent SIGKILL just after a freeze | The age of the SIGTERM was host time | It is at most the time on the clock of the match, which stands still in a freeze | That SIGKILL is later if the clock of the match lags |
| After `host remove` of a holder of 0.2.0, results expired before the default of 1 h | The record has one retention, and the published one of another holder replaced the mark for an unknown one | The mark replaces each retention below the default, and only one of at least the default replaces it | Such results stay for 1 h after the removal of any holder |

**Tests.** `a_repeated_stop_does_not_count_an_earlier_freeze_against_its_timeout`, `a_published_retention_below_the_default_does_not_replace_an_unknown_one`.
