# A restore at full size

## Why the first listing took 45 s

[The run on 400 hosts](full-fleet.md#the-promises) counted from the planned time of the restore. The metrics of etcd and the logs of the agents show, in seconds after it:

| | Shards 1 to 3 | Shard 0 |
|---|---|---|
| etcd stopped | 0 | 8 to 14; its members were still copying and unpacking the snapshot |
| The first agent detected the loss | 2.9 to 3.5 | 25.6 |
| The first agent saw the recovery end | 36.6; each waits for its pointers in shard 0 | About 40 |
| The first listing had returned | | 44.7; it takes 3.9 s |

So **the recovery took 11 to 15 s from the return of shard 0, against its floor of 10.** The timeouts were an outage of that shard. Its snapshot was large because it had taken 1.7 million puts, which I infer were mostly the statuses and events of 140,000 changes of members.

## The reads of a shard without a fault

etcd counts the two comparisons of the guard as reads, so 5,200 reads are about 1,700 requests. A proxy counted the requests of each event on 12 real agents, and I multiplied them by the rates of the large run.

| Source | Requests a second in an added shard |
|---|---|
| Probes | 650 |
| Witnesses | 160 |
| 11 starts, stops and removals a second, with 42 requests each | 460 |
| 57 takeovers without a fault a second, with 7 requests each | 400 |

That explains the total. The third row was mostly repeated reads: each run of the reconciler read the record twice, once through its pointer in shard 0, and did so again after the removal.
A run now reads it once, none follows the read that confirms a removal, and a request that polls a match reads it from its shard.

| Requests, one run each on 12 agents | Before | After |
|---|---|---|
| A stop and a removal: in all; reads of the record; reads of its pointer | 76; 30; 26 | 54; 22; 13 |
| A start and an exit | 54; 22; 15 | 38; 14; 7 |

That is about 5% of the requests of an added shard in the large run. The leaders of those shards were about half idle, so I do not expect fewer reads to shorten the claims much.

## Many ended matches

`cases/limits/restore_at_scale.py` runs real matches on real agents, and restores four shards twice. With 8 agents and 1,100 matches, running records were back after 0.3 s, listings after 10.2 to 10.8 s, and nothing differed.

**The one large run failed, and the cause is not known.** It had 100 agents of `782ea1e1`, 10,000 running and 131,505 ended matches of two copies, and one etcd member for each shard, all on 32 cores with 125 GiB and all state in memory.
The set-up took 487 s, after which the shards used 2,109, 868, 591 and 452 MiB. The first restore then took about 260 s, and one etcd had exited by its end. The script printed neither the exit code nor the times; it now names the exit.

I had suspected the memory of the machine, or a growth of etcd. One run of `699bc6ae` at each of two smaller sizes shows neither, and no record differed:

| Running, ended | Running records back | First listing | Peak of an etcd over its usual memory | Least free memory | Threads: before, peak |
|---|---|---|---|---|---|
| 3,000, 37,679 | 2.5 to 4.6 s | 10.4 s | 0.81 | 114 GiB | 10,753, 18,060 |
| 10,000, 1,800 | 3.8 to 4.4 s | 10.8 s | 1.19 | 111 GiB | 24,372, 27,512 |

That machine has a `kernel.pid_max` of 32,768, and etcd exits if it cannot create a thread, so I infer that the large run had no process IDs left. The defaults of the script with a higher limit would tell.
So the targets of 10 s, 60 s and twice the memory are **still not shown** with that many ended matches. 60,000 running ones do not fit on one machine.
