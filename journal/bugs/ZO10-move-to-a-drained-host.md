# ZO10: a move of the rebalancer to a drained host blocked the next drain for 60 s

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** The move was withdrawn only if its target failed. Unlike `match migrate --to`, it did not yield to a drain of the primary's host.

**Fix.** It is also withdrawn if the target is cordoned, drained or unusable. `migrate_until` makes every move to a named host yield to such a drain after 5 s.

**Test.** `the_rebalancer_withdraws_a_move_whose_target_is_drained`.

**Cost.** A cordon discards the copies for balance that are under way to that host.
