# The claims after the loss of a rack

## Problem

A rack among 400 hosts causes 3,000 takeovers at once, which must finish in about 70 ms for T4. From 3 to 7 s later, 12,000 matches each remove a member, add one and write a status.
Hosts keep pausing meanwhile, so that second wave must not delay takeovers.

All figures are from `measure claims --matches 12000`, in ms, with etcd 3.4.23 and TLS. Each of 12 members had a VM of 4 cores, and all 380 clients shared one of 8. The runs alternated.
That one VM sends 5,000 probes a second through its tunnel, and sets the tail: 150 claims alone had a p50 of 23 and a p99 of 109. **Trust the medians.**

## The burst

| Claims | Shards | p50 | p99 |
|---|---|---|---|
| 3,000 | 1 | 95, 238, 115 | 220, 524, 238 |
| 3,000 | 4 | 48, 48, 80 | 101, 179, 260 |
| One from each survivor, none late | 4 | 20, 27, 24 | 118, 50, 106 |

One cluster cannot meet T4, so `cluster init` warns from 101 hosts a shard. Four are at the limit: the median fits, and the tail is not separable from the clients' VM.

| Option | Verdict |
|---|---|
| One key for all matches that a survivor takes from one host | The last row bounds its gain: 21 to 56 ms at the median. A survivor takes over from one or two dead hosts, since a rack is spread over the cells. It would split the revision of a record over two keys, which every read, listing and restore would have to join. Not modelled, and not built |
| More shards | The same gain with no new rule. With a shard for each cell, a shard gets 250 claims from 31 hosts, and 300 from 24 took 24 ms (p99 31) in `arbiter-claims.md`. Not measured at this size. Try it first if the large run misses T4 in etcd |
| Smaller records | Not built. 400 more bytes made no measurable difference in `arbiter-claims.md`, and my run with twice the size did not finish in time |
| Larger batches | A survivor's claims already leave in one request, or two |

## The second wave

Background claims and statuses yielded only to the claims of their own host. A host repairs 32 matches in 3 s, so nearly every call left in a request of its own, and etcd's cost follows requests.
`--claims 150 --repairs 12000` fails a host 2 s into that wave:

| Four shards | Takeovers, p50 | p99 | Removals, p50 | p99 |
|---|---|---|---|---|
| Before | 59, 582, 148 | 126, 2,000, 522 | 20, 652, 148 | 205, 2,200, 876 |
| Advisory batches 1 ms apart for each host | 29, 66, 61 | 55, 253, 170 | 57, 68, 59 | 391, 470, 555 |

The removals are those of the last trial of each run. The wave still costs a takeover up to 40 ms at the median, so "no delay" is not reached.

My first version had a fixed interval. It would have added 0.8 s to each `match remove` among 400 hosts, whose requests follow each other, so an idle queue now has a burst of four.

What remains, by my count of requests: every host probes every shard three times a second, and every request that takes 50 ms is checked at another member, also in the background. Neither was changed.
