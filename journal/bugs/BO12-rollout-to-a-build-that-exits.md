# BO12: a rollout to a build that exits soon stopped all ready matches

**Found by** an independent test of pools, run by a model. A build that exited 3 s after it listened replaced all 8 working matches within 15 s.

**Cause.** An exit within a minute counted as a failure of the template, but one ready moment counted as its success.

**Fix.** A new template is on probation until it has had ready matches for a minute without an early exit. Until then no outdated match counts as replaced.
The pool record has that time, and the hash of the last template that is not on probation. A further rollout retires the matches of the broken one first, and a rollback needs no probation.

| Option | Verdict |
|---|---|
| Retire one outdated match for each new one that has been ready for a minute | A busy pool allocates its matches sooner, so its rollout would never end |
| Retire none while a failure is recorded | All new matches are ready before the first one exits |
| Keep the time in the memory of a keeper | An early exit during the backoff of another failure leaves no trace in the record |

**Cost.** A rollout takes a minute longer, during which both builds take memory. It does not end while a match of the new build exits early in every minute. An exit after an allocation is not counted.

**Tests.** `no_outdated_match_is_retired_until_a_minute_has_passed_without_an_early_exit` and `a_further_rollout_or_a_rollback_retires_only_the_matches_on_probation`.
Two tests of rollouts now wait for that minute, and the one with real agents has twice its timeout for that step.
