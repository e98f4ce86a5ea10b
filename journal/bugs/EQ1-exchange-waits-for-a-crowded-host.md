# EQ1: a migration waited 60 s for a host that placement refuses

**Found by** an independent test, run by a model. It is a regression of the fix of [BO14](BO14-member-stays-after-an-exchange.md).

**Symptom.** `match migrate --to` the host of the third member exchanged the roles in 0.1 s, and returned after 60 s. The source was the only member of its rack, and the free hosts were in other racks, or had just crashed.

**Cause.** The request started a second move if any host was free. Placement accepts only a successor that is no more crowded than the member, so the move ran into `MIGRATION_TIMEOUT`.

**Fix.** The request applies the same rule (`Replacement::allows_host`) before the second move, and withdraws it once all such hosts have failed or are cordoned. Otherwise the source keeps its member, which preserves the separation.

A shorter timeout was rejected, since the copy of a large match needs the time. Naming the host in the request was rejected, since placement knows the loads.

**What remains.** If such a host runs but cannot take the copy, the command still succeeds only after 60 s. The replica would have to report that its primary has found no host.

**Test.** `exchange_does_not_wait_for_a_free_host_in_the_rack_of_another_member`. The withdrawal after a crash has no test of its own.
