# An arbiter that loses its data

The proof of a removal and the end of a recovery have [since been replaced](arbiter-recovery.md).

## Problem

An independent test, run by a model, restarted etcd under 48 healthy matches. With empty disks the agents ended all of them within 4 s, because a replica took a missing record for a
removal. With old disks, 21 and 23 froze for good while listed as `protected`: a member sealed for a move, and its claim expected a revision that the store no longer had.

The same assumption was in the lookups of players ("the record has expired" ends a client), in the recording of losses (a missing or older host record meant "replaced"), in the
name check of an agent, in the host list, in the shard table and in the list of gateways.

## How to know that a store has moved back

| Option | Result |
|---|---|
| etcd's cluster ID | It is a hash of the peer URLs and the token, so empty disks keep it |
| A random identity key | Finds empty disks. A backup has the key |
| The revision never decreases | A fleet's own renewals pass the old revision within seconds, before a paused agent looks. Kept as a second test, since it is free |
| The Raft term | Rolled back and issued again as well |
| A log of (random ID, revision), appended after each reconnection | Sound only if every writer appends first, which earlier releases and lease expiries do not |
| Each replica compares epochs | Cannot tell a missing record from a removed one, and protects no other match. Kept as a second test |
| A check once for each connection | Free for claims, and used for the built-in server, which locks its file. etcd can lose keys under a live connection, and members come back one at a time |
| **A key that only one client writes, compared in each request** | Chosen. Nobody else can make it catch up |

One key for each queue would make the proof exact for concurrent batches, for five more comparisons in each request. Instead the threshold is read anew for each transmission, and a
request reaches a restarted etcd only after a new handshake, by when earlier responses have been processed.

A first version compared the *revision* of the identity key. In an emptied store, a new agent creates that key at revision 2 again. The guard compares its value.

A scan was first wrapped in the guarded transaction. It is now a plain range and a guarded read after it: the built-in server has no guarded scan, so one rule serves both, and
transactions still go only to the leader.

## How a replica remembers the identity

| Option | Result |
|---|---|
| A field beside each revision, in replies, messages and `Versioned` | Every caller of a compare-and-swap must pass it on, and one that forgets is wrong only after a rollback |
| A generation in spare bits of the revision | 16 bits leave 40 for revisions, and an agent that starts on an empty store does not know the next number |
| **A base that is added to each revision** | Chosen. Revisions never repeat again, which the client already assumed, so fences, `changed_since` and the removal log needed no change |

The base is the wall clock in microseconds, or 2^32 above the highest known revision if that is more. A client that has seen a higher revision than the base replaces it again.

## What a missing record proves

An unchanged identity is not enough: a backup may have learned its revision from a primary whose write is the only one lost. So a replica needs positive evidence, the fence of the
key at a later revision, and an entry in the removal log. A replica that has missed the restoration knows only a revision of the earlier content; `restored/ID` stands in for it.
Without that key, such a replica would store the record of a removed match again. Matching the removal log by name was rejected, since the expiry of a resurrected namesake would end a live match.

## Who writes the record again

Only the two members can claim the next epoch, and only after a seal. An acknowledgement of a request that was sent after the loss shows that neither has. The epoch stays, since no
later one can have existed. Other members store their record as unverified, so that it is listed and its name is taken, and so that the operator's decision is only a flag:
the highest epoch has already won. A first design let the operator permit any member to write, in which a deposed one could win the race.

Two sealed members that both live could also be restored without an operator, if each reported that it has seen the loss. That needs a message in a protocol that is about to be replaced.

The simulator found one bug: a start whose first claim was stored, lost and sent again created epoch 1 a second time, after its backup could have taken over. That claim is now bound to one content.

An independent test, run by a model, found that the results of ended matches were unreachable afterwards, and then the same after a restart of all agents, when no witness is remembered.
A holder now compares the end on its disk with the arbiter at each reconciliation. Storing the witness on the disk was rejected: it needs a sync beside each claim, and a host's disk can be old too.

## The window that remains

The model check shows that a deposed pair forks if its claim is the first request after a rollback. No protocol can tell that from the death of the others. Only an agent that has been away
since before the backup can be unaware, so an agent without an answer for 5 s delays its claims by 1 s. That adds 1 s to the freezes of such an outage. A delay after each
reconnection was rejected: it would also follow an election.

## Cost

Each request has two more comparisons, and each writing batch one more put. A page of a listing costs one more read.

`measure claims`, before and after, as p50 / p99 in ms. Each pair ran at the same time on 32 cores with a load average of 100, so differences below about 30% mean little. A quiet machine was not available.

| Claims, hosts | Arbiter | Before | After |
|---|---|---|---|
| 300, 24 | etcd 3.4.23 | 39 / 81, 55 / 121, 29 / 147 | 34 / 82, 44 / 162, 39 / 93 |
| 1,500, 95 | etcd 3.4.23 | 191 / 497, 198 / 469, 206 / 424 | 161 / 383, 177 / 470, 230 / 562 |
| 300, 24 | Built-in | 8.2 / 25, 9.1 / 23, 6.7 / 21, 8.2 / 14 | 8.9 / 25, 10.4 / 21, 9.2 / 25, 6.7 / 18 |

Three earlier runs in turn gave 40 / 75, 65 / 117, 47 / 120 before and 26 / 90, 44 / 105, 32 / 491 after on etcd; the 491 was not explained. They also showed the built-in server 3 to 4 ms slower
at the median, since it read `content` for each claim. It now reads it once a batch.

## Newer etcd releases

| Finding | Source | Fix |
|---|---|---|
| A learner answers `FAILED_PRECONDITION` from 3.6 on, and `UNAVAILABLE` before | `api/v3rpc/rpctypes/error.go` | Each error with that code that this client can get concerns one member, so all are retried elsewhere. A probe also marks a learner as failed |
| `Status` needs the role `root` in 3.5.28 to 3.5.31 and 3.6.0 to 3.6.11 | `server/etcdserver/api/v3rpc/maintenance.go` | No other call names the leader. The client reads `/metrics` on the same connection, and lists the alarms at the leader |
| Nested puts count against the quota from 3.5.33 and 3.6.14, so `NOSPACE` refuses claims, and deletes with their fences | `server/storage/quota.go`, `server/etcdserver/apply/capped.go` | No client can store a claim then. The write probe fails too, so nothing seals. Reads that shared a batch with a write failed with it, and are now sent again alone; a listing no longer tries to record a loss |

A delete without its fence would pass under `NOSPACE`, but frees nothing before a compaction, and the fence is the proof of a removal. Compacting from the agents was rejected: it needs `root`, and affects other users of the cluster.

No build of etcd 3.6 was available. The tests ran against 3.4.23, 3.5.16, 3.5.30, and 3.5.30 rebuilt with the `quota.go` of 3.5.33 and the learner's error code of 3.6.

## With the quorum protocol

The section on who writes the record describes the two-member protocol. Rules 32 to 35 of [the model](quorum-model.md) have replaced it. The driver needed five decisions of its own.

| Problem | Options | Choice |
|---|---|---|
| The revision that names a lost record | The latest revision of the shard, as before, grows with every write, so each reply would start another generation | The first revision of the content |
| A record that is missing or older while the content is unchanged, because its writer died before its next request | A made-up revision above the known one restores that match, but fences nobody | The replica replaces the content, like an agent whose witness is missing |
| Members change within an epoch, so two offers of one epoch can differ, and the earlier one can have a seal quorum that lacks released output | A counter in every record would make records of two members unreadable for the previous release | Only an offer stores the revision that its replica knew. It replaces the backup's record of its epoch, which cannot be compared with it |
| The epoch of `accept-records` | One generation on collides with a primary that closes its epoch at that moment | Two generations on |
| A stored end against a new generation | The epoch decided, so that a live member refuted a loss that was recorded from a stale record | An end always wins, and no agent records a loss from an unverified record |

**Do generations narrow AL1?** They do not shorten the window, which ends when the content is replaced. They change what a claim inside it costs. A deposed pair of followers now needs two claims there,
one to take over and one to shrink, and without the second it can neither commit nor close its epoch. A deposed primary with one follower still needs only one. If a fork has happened, both sides start a generation, and the side with the lower epoch
steps down, which may be the one with the later state. With equal epochs both play on, one of them without a record. This is reasoned, not tested. Background claims wait for the same 1 s after an absence as urgent ones.
