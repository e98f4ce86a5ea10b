# Sharding the arbiter

## Problem

One etcd cluster applies 6,000 claims in no less than 120 ms (`arbiter-claims.md`). More clusters must keep names unique, keep listing and lookup by name,
change no released record or configuration, and be addable to a running fleet.

## Result

`measure claims --matches 12000 --trials 6` with one `--etcd` for each shard: 6,000 claims from 380 clients on one 8-core VM, and each member on a 4-core VM.
Three alternating runs, in ms. No member was stopped.

| Shards | p50 | p99 |
|---|---|---|
| 1 | 181, 187, 198 | 355, 339, 562 |
| 2 | 127, 106, 106 | 244, 236, 193 |
| 4 | 92, 84, 89 | 147, 141, 164 |

I expected four shards to give a quarter. Two costs do not divide: every client probes every shard, and one VM ran all clients. I did not separate them.

## Options

**The shard of a match.** A hash of the name needs no directory. But it spreads the 16 claims of a survivor over all shards, so each shard still gets a request from
every host, and a new shard moves names. The shard of the primary's rack or host stops fitting after one failover. Members stay in their cell, so the cell decides:
cell c of C covers the positions from c/C to (c+1)/C, and the shards divide the same range evenly. That is balanced for any two counts, and a cell has at most two
shards unless there are more shards than cells. The benchmark gives each client one shard, as 12 cells do with 1, 2 or 4.

**Unique names.** Asking all shards before a creation races with another creator, and stops all starts when one shard is down. A separate directory key in shard 0 would
be invisible to released agents, and would add a write with only one cluster. So the key of the record itself holds a pointer in shard 0. One cluster costs nothing more, a
released agent cannot take the name, and a listing pages through shard 0 as before and fetches one range from each other shard.

The two writes of a creation are not atomic. An expiry for a pointer without a record would be unsafe against a paused creator. The fences that already stop delayed
duplicates do that without time; `shards/directory.rs` has the rule. A crash between the two writes of a creation or a removal leaves a pointer of about 40 bytes until the
name is used again. Nothing collects those.

**The list of shards.** In the configuration files, a new shard needs a restart of every agent, and two files that disagree make a match look deleted. It is therefore a record
in shard 0. My first version marked each cluster with its index. Two concurrent additions then got the same index, and the second replaced the endpoints of the first. The mark
is now a random identifier, which also refuses a cluster that is given twice under different URLs.

**Revisions** of different clusters collide, so a stale one could delete a later match of the same name. The client puts the shard index in their top bits.

Statuses and histories stay in shard 0. They are delayed past the claims, and no failover waits for them.

## A host learns a shard with its first replica

The command test of `add-shard` failed in one of six runs. The primary's host had read the shard table, and the backup's host had not
yet. The test then stopped shard 0 and the primary, and the backup could not find the shard in which to claim. Agents poll the table
every 4 to 6 s, so a new shard depended on shard 0 for that long.

| Option | Result |
|---|---|
| Use a new shard only after a delay | Not built: a host that misses a poll has the same fault |
| Send the endpoints with each transfer | Not built: a second source for the table, and a change of the protocol |
| Read the table before accepting a transfer for an unknown shard | Chosen. A known shard costs no request. The read is skipped while shard 0 does not answer, so that a repair does not wait for it |
