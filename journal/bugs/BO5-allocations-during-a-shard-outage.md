# BO5: allocations failed while one shard of the arbiter was down

**Found by** an independent test of pools, run by a model. Two thirds of the allocations failed with 503 after 2 s, although half of the ready matches were in a healthy shard.

**Cause.** Neither an allocation nor a keeper knew the shard of a match. The first failed read ended the request, and the unreachable matches counted as ready for good.

**Fix.** While a shard is silent, both read the pointer of a match in shard 0. An allocation tries the matches of that shard last, and only one of them.
A keeper omits them from its checks and cleanups, each of which would take a timeout.

**Still open.** A pool does not replace its ready matches in that shard.

| Option | Verdict |
|---|---|
| Only try the next candidate after a failure | Each costs 2 s |
| Store the shard in the slot | The slots of an earlier release lack it |
| Start further matches, and keep the unreachable ones ready | A keeper that still reaches the shard would retire those as surplus, again and again |
| After 10 s, shut down the starting and ready matches of the shard, replace them, and stop them once it is back | Built in `a6764c5e`, and reverted because of ER3 |

## ER3: the replacement stopped healthy matches

An independent test, run by a model, found two regressions of that option:

- A keeper judged a shard by its own connection alone. When only its host was cut off from the shard for 20 s, it stopped 7 healthy matches of a pool of 8, replacements among them.
- A match that had been shut down still showed `Ready` to its Agones program. A later `Allocate` succeeded, and the match was stopped with its players when the shard returned.

That is worse than a smaller pool. Asking another agent first would fix only the first. A further attempt must not stop a match whose program can still allocate itself.

**Cost.** None while all shards answer.

**Tests.** `allocations_avoid_a_shard_that_is_down_and_its_matches_keep_running` and `stops_no_match_of_an_unreachable_shard`.
`starts_replacements_for_the_ready_matches_of_an_unreachable_shard` is expected to fail.
