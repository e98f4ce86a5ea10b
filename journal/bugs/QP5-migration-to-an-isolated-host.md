# QP5: a move to a host without the shard of the match was undone at once

**Found by** an independent test of placement, run by a model.

**Cause.** `match migrate --to` did not check for lost shards, nor did the rebalancer if most of the cell had lost one.

**Fix.** The command refuses such a host, and the rebalancer omits every host that has lost a shard.

**Test.** `refuses_a_migration_to_a_host_without_the_arbiter` and `the_rebalancer_moves_nothing_to_a_host_without_a_shard_that_most_hosts_have_lost`.

**Cost.** The rebalancer does not move the matches of other shards there either, even to free memory for a repair. A move within the 10 s of the detection is still accepted.
