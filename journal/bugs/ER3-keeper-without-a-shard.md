# ER3: a keeper that alone loses a shard replaces healthy ready matches (open)

**Found** by an independent test, run by a model, in the unreleased fix of [BO5](BO5-allocations-during-a-shard-outage.md). Only the host of a pool's keeper was cut off from shard 1, for 20 s.
The keeper abandoned 7 matches of a pool of 8, and `ready_count` fell to 5 for a moment. No allocated match was stopped.

**Cause.** `ShardOutages` uses only `is_answering` of the keeper's own client. The keeper still reaches shard 0, so no other agent takes the pool over.

| Option | Verdict |
|---|---|
| Ask another agent before `Step::Abandon`, or hand the pool over | The fix. It needs the view of other agents, which a keeper lacks. Not tried |
| Undo `Step::Abandon` | Worse: in a real outage the unreachable matches would count as ready, and the pool would run empty |

**Test.** None. To reproduce it, drop the packets from the keeper's host to one added shard for over 10 s.
