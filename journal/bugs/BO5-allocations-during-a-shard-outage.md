# BO5: allocations failed while one shard of the arbiter was down

**Found by** an independent test of pools, run by a model. Two thirds of the allocations failed with 503 after 2 s, although half of the ready matches were in a healthy shard.

**Cause.** Neither an allocation nor a keeper knew the shard of a match. The first failed read ended the request, and the unreachable matches counted as ready for good.

**Fix.** While a shard is silent, both read the pointer of a match in shard 0. An allocation tries the matches of that shard last, and only one of them. After 10 s a keeper shuts down
its starting and ready matches there, and frees their indexes for replacements. They are stopped once the shard is back.

| Option | Verdict |
|---|---|
| Only try the next candidate after a failure | Each costs 2 s |
| Store the shard in the slot | The slots of an earlier release lack it |
| Start further matches, and keep the unreachable ones ready | A keeper that still reaches the shard would retire those as surplus, again and again |

A keeper counts at most 2 s for each plan, so its own pause does not pass for an outage.

**Cost.** None while all shards answer. An outage of over 10 s restarts the ready matches of that shard, and both sets take memory until it ends.

**Tests.** `allocations_avoid_a_shard_that_is_down_and_its_matches_are_replaced` and `abandons_the_matches_of_a_shard_only_after_a_long_outage_and_no_reserved_one`.
