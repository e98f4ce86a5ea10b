# Pools and allocation

## Problem

Every start was a cold boot: 1.0 to 1.1 s for Colyseus, 1.1 to 4.0 s for Minetest, and up to a minute for real servers. A token for a running match took 6 ms, so a warm pool
was possible, but its state needed another database. No call passed a configuration after the boot.

## Where the state lives

| Option | Verdict |
|---|---|
| In the match record | Not built. An allocation would fail the compare-and-swap of a takeover, and the released format would change |
| In the replicated state of the match | Not built. It survives a data loss of the arbiter, but the idempotency key needs an index across matches, so there would be two commits and a window between them |
| Beside the match record, in its shard | Not built. The key and the match would be in different etcd clusters |
| Keys of its own in shard 0, and one transaction | Chosen. Shard 0 is needed to find a match by its name anyway |

The transaction requires the revisions of the lifecycle, the pool and the head of the event log, and an absent key. It writes the lifecycle, the key and the event, and deletes the slot.

etcd evaluates the conditions of all nested transactions of a batch before it applies any write. Two transactions of one batch can therefore both succeed although each writes what
the other only reads. The refusal below would have had that write skew with its allocation, so it has no condition on the key, and reads it afterwards.

## Choosing a match

| Option | Verdict |
|---|---|
| Forward each request to one agent of the pool | Not built. It adds a hop, and pauses of 2 s are routine |
| List the pool for each request | Not built: a thousand keys for each allocation |
| Each agent shuffles a cached listing, and reads its candidate before the transaction | Chosen. A taken candidate costs one read, and starts a new listing in the background |

Only a listing that began after the request may say that the pool is empty.

## The leak behind an empty pool

An idempotency key alone leaks. The first copy of a request waits in a paused agent, the second gets `pool_empty`, the matchmaker gives up, and the first then allocates a match that nobody knows.

| Option | Verdict |
|---|---|
| Store the refusal under the key | A matchmaker could not retry with its key, and a storm of refusals would make unbounded keys |
| Refuse after a pause of the agent, as a start does | It misses an agent that was cut off from the arbiter |
| A `request_id`, and 4,096 logs of the last 16 refused ones | Chosen. It is bounded, and exact for about a minute of 1,000 refusals a second |

## Filling a pool

A count of ready matches cannot be kept by several agents without overshoot, and an elected owner stops the pool for its lease. So a pool has numbered slots for each template. A keeper takes a slot, with
the random name of its match, before it starts anything, and any other keeper can repeat that start. Three keepers, by rendezvous hashing, all work at once, so two failures need no timeout.

A slot is freed only when its match has ended, or when the name is logged as removed, which makes a late start fail. With shards that also needs the pointer to be released: a creator can pause between
its pointer and its record.

Replacing all outdated matches first was rejected, since a broken build would empty the pool.

## Data loss

A rollback shows an allocated match as ready. Stopping it would end a game, and allocating it would give it to two. So every unallocated match from before the loss counts as allocated, and only an hour without
players reclaims it. The price is a second set of warm matches for that hour. The agent that served an allocation could write it again, which would keep its key and labels. That was not built: it fails whenever that
agent has died too, so the rule above is needed anyway.

## Latency

The floor is one batched read and one write. Each queue has one batch in flight, so a call waits for up to two round trips of its own queue. The runs are those of
`cargo bench -p understudy --bench allocation -- --etcd`, at a load average of 55 to 150 on 32 cores, with etcd's data in memory. A plain write beside them shows the noise. Milliseconds, as the range over the runs.

| Variant | Runs | p50 | p99 | p99 of a plain write |
|---|---|---|---|---|
| Transactions in the advisory queue, data on disk, agents without priority | 2 | 33 to 42 | 202 to 213 | Not measured |
| The same with the data in memory | 2 | 14 to 19 | 79 to 84 | Not measured |
| A queue of their own, and agents above the other load | 5 | 13 to 18 | 52 to 87 | 11 to 19 |
| **With a second batch in flight** | 4 | 11 to 19 | 47 to 67 | 9 to 19 |
| With a cyclic order of candidates instead | 2 | 13 to 17 | 60 to 76 | 16 to 17 |
| With both | 4 | 10 to 16 | 46 to 66 | 10 to 19 |
| With both, and a second batch of reads | 2 | 11 to 14 | 41 to 47 | 12 to 19 |
| That, while the pool is not topped up | 2 | 6 to 7 | 20 to 24 | 7 |
| The third row, while the pool is not topped up | 2 | 6 to 10 | 19 to 36 | 9 to 10 |
| The cyclic order alone, likewise | 2 | 9 to 16 | 53 to 63 | 13 to 16 |

The target of 20 ms at p99 is missed. In every variant the p99 is 2 to 5 times that of a plain write, which alone nearly reaches the target on that machine, and the differences between variants are near the noise.
The top-up starts 100 to 200 matches a second on the same cores, which a fleet spreads over its hosts.

The queue of its own is needed whatever it gains here, since a large fleet may pace its advisory requests. Wrong guess: that conflicts between agents made the tail. In one cyclic order, agents meet only where one reaches the run of another,
but that gained nothing measurable. The commit "Take the matches of a pool in one cyclic order" has it. A second batch of reads was left out, because takeovers read through that queue.

With `--fail-host`, 166 takeovers of matches with two copies, each of which needs a copy before it resumes, froze for 396 and 652 ms at p99 beside 1,000 allocations a second, and for 417 and 460 ms beside 10.
Two pairs under that load neither show an effect nor exclude one. The allocations of those runs took 159 and 283 ms at p99, since each waits for the claims of its agent.

## On an idle machine

Wrong guess: that other work made the tail. With a release build on an idle VM, six runs gave a p50 of 13 to 31 ms and a p99 of 55 to 115 ms. A plain write took 2.3 to 3.9 ms and 13 to 23 ms beside them.
An allocation waits for up to four such round trips, and two more for each candidate that was taken. The benchmark is its own load: the refill starts about 170 matches a second.

`bench failover --rack --warm 1000 --allocation-rate 1000` measures the freeze at the players. It does show an effect, with p50 and p99 in ms over four failures each:

| Matches | No allocations | 1,000 a second |
|---|---|---|
| Lost their primary | 50, 88 | 107, 194 |
| Lost only a follower | 42, 64 | 70, 111 |
| Unaffected | 41, 49 | 70, 121 |
| While the pool first fills, without a fault | 73, 108 | 72, 103 |

The unaffected matches call no arbiter, and are as late as while the pool first fills. So the starts of the refill, on cores that twelve hosts share, explain at least that part.

## Repeated starts

Three clients allocated from a pool of eight, whose program boots for 2 s and prints and answers a random number, while six hosts were paused or killed 14 times. In two runs, 23 of 167 and 22 of 169 allocated matches had booted
more than once, up to five times. Each answered its player with the number in its log, and had one id in its allocation, its record and all its events. After the removal of the pool and the matches, no replica, process or reservation was left.
The results of the surplus copies stay on disk for the retention time, like those of any match. One `status/` key outlived its match in the run with the default retention; the sweep of the results deletes such keys, and with a retention of 8 s neither was left.

A follower of a copy whose primary dies before its claim stays for `LEARNER_TIMEOUT`, 60 s. That explains a copy that outlived its match by 63 s. It has no record and so can send nothing, and was left as it is.
