# BO14: a migration to a later member left a member on its source

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `match migrate --from A --to C`, where C had the third member, succeeded. A kept a member although two hosts were free.

**Cause.** Such a move is an exchange of roles, and nothing followed it.

**Fix.** If a host is free, the request then moves that member too. The rebalancer needs the plain exchange, so the rule is in the request, and not in the replica.

**Cost.** The command lasts one copy longer. If the free host refuses the copy, it succeeds with the exchange after 60 s.

A repeat within 60 s that finds no free host still succeeds and moves nothing, since it cannot be told from a retry.

**Tests.** `member_leaves_for_a_free_host_after_an_exchange_with_the_named_one`, and `replication/known_bugs.py BO14`.
