# TT3: a sole player that receives nothing causes a takeover each second

**Found by** an independent test of takeovers, run by a model. All packets to the only player of a match were dropped.

**Cause.** A player reports a silence for 15 s. Each new backup believed those reports 1 s after its epoch had begun, and did not know that the previous takeover had not helped. Several such players had the same effect.

**Fix.** That delay doubles, up to [6.25 s](WV5-backoff-outlasts-the-reports.md), with each takeover that only players cause. The primary sends it to its backup in the `Configuration`. Any other reconfiguration, or an epoch of 30 s, resets it.

**Test.** `players_that_receive_nothing_cause_takeovers_with_backoff`. On a real cluster the player caused 3 takeovers with the first bound, 8 s.

**Cost.** If players cannot reach two hosts in succession, the second takeover can come up to 1 s later, the third 3 s, and any further one 5.25 s. `Configuration` has a new field.
