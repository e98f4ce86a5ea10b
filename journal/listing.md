# Listing 60,000 matches over slow links

On 400 hosts with links of 45 to 100 MiB/s, `match list --json` took 4.1 to 4.9 s against a target of 2 s. The earlier benchmark showed
0.9 s, because it had loopback, 32 cores, 8 hosts and no TLS to etcd.

`cargo bench -p understudy --bench listing` generates 400 hosts and 60,000 matches, a third with a failover, limits both hops with `tc`,
and compares every listing with what it stored. Three etcd members, the agent and the command shared 4 cores of a VM with a load
average of 30 to 50. The kernel has no netem, so the 2 ms round trip is **not** emulated. About 15 dependent round trips would add 30 ms.

## Roofline

| Hop | Before | After |
|---|---|---|
| etcd to agent | 83.5 MB: 1.77 s at 45 MiB/s | 41.0 MB: 0.87 s |
| Agent to command | 18.7 MB: 0.40 s | 1.9 MB: 0.04 s |
| CPU of etcd | 0.8 to 1.4 s | 0.6 to 0.9 s |
| CPU of the agent | 1.2 to 1.8 s | 0.7 to 1.0 s |
| CPU of the command, output included: JSON; table | 0.29 to 0.40 s; 0.49 to 0.65 s | 0.25 to 0.33 s; 0.21 to 0.25 s |
| Peak memory of the agent | 139 to 148 MiB | 85 to 96 MiB |

The old bytes alone took 2.17 s, so no pipelining could meet the target. The link was also idle while a page was joined, encoded and parsed.

## Fewer bytes from etcd

| Option | Result |
|---|---|
| A cache in the agent, refreshed by revision | Not built. The command picks one of 400 agents, so the cache is cold, and no agent is to hold all matches |
| A summary key for each match | Not built. It adds a write to every claim, and etcd's writes decide the freeze after a rack failure |
| Ranges of names through several agents | Not built. It needs split points, and the link of the etcd leader is the next limit |
| A binary format, version 2 | Not built. During an upgrade, an old agent could not read the record of its own match |
| Nested structs as JSON arrays | 51.0 MB |
| All structs as JSON arrays | Chosen: 41.0 MB, and 0.2 s faster than that |

A derived `Deserialize` already accepts an array for a struct, so the version stays 1. The previous executable listed 60,000 such
records correctly. The cost is that `etcdctl get` shows no field names.

## Overlap

- The agent joins, encodes and compresses each batch of 8,192 during the transfer of the next, with zstd at level 1.
- Hosts must be read after a record to show that a member is gone. A batch reuses the table of the previous one only if that
  shows no failure for any of its matches.
- The command takes the next position from a header, and decodes and formats a page during its next request.
- One status without a record, as when a match starts between the two scans, made the agent read up to 32,768 further statuses. It now
  reads 512. The fleet had 50 starts a second, so this may have been part of its time. The benchmark has no churn.
- Plain padding replaces `comfy-table`, a record is parsed once instead of twice, and hosts are in a hash map (the B-tree and its
  comparisons took about 10% of the agent's CPU). These were not timed separately.

Wrong guess: that batches of 4,096 would shorten the start and the end of a page. They took 1.54 to 1.71 s against 1.57 to 1.71 s, with
nested arrays, and about 15% more CPU in etcd.

## Results

Seconds. Old and new ran alternately, three times each with two listings of each format. The two partial builds ran once.

| Build | 45 MiB/s: JSON; table | 100 MiB/s: JSON; table |
|---|---|---|
| Old | 2.89 to 3.50; 2.96 to 3.33 | 1.88 to 2.04; 1.87 to 2.33 |
| Only the arrays | 2.09 to 2.23; 2.29 to 2.38 | 1.61 to 1.62; 1.73 to 1.84 |
| All but the arrays | 2.20 to 2.29; 2.14 to 2.39 | 1.33 to 1.50; 1.28 to 1.31 |
| New | 1.27 to 1.48; 1.27 to 1.42 | 0.86 to 1.02; 0.78 to 0.99 |
| Old, with a busy loop on each of the 4 cores | 3.77 to 5.20; 3.84 to 4.98 | |
| New, likewise | 1.73 to 2.18; 1.65 to 2.14 | |

The busy loops reproduce the time of the fleet, and with them 3 of 12 new listings miss the target. They also starve etcd, which had
idle cores in the fleet.

The remaining 0.45 s above the roofline are the first read and the last batch of each page, and the decoding of the last page.
Removing them needs a streamed response, which cannot report a late failure of the arbiter with a status code. That was not tried.

## A stream of pages

The benchmark now has the busy loops (`--busy-cores`) and a failed rack, whose 20 hosts have no liveness records and leave probes unanswered.
With both, a listing took up to 2.75 s. The probes began only after the first batch and stopped the pipeline for 0.5 s, and every batch reread the hosts.

- **The hosts are read first,** and four batches instead of two arrive during the probes. The table is read again only for an unhealthy match whose record
  or status has a later revision than the table. For an older record the table already is "read after the record".
- **Pages are streamed.** A profile was flat: no symbol had over 5%. CPU samples by process in steps of 50 ms showed the cause instead. etcd was idle for about 0.2 s at
  the end of each page, the agent for 0.15 s at its start, and both for the 0.25 s in which the command decoded the last page. Now each batch is a line and a zstd
  frame of one response. My objection above was wrong: after a late failure the stream just ends, and the client's next request gets the status code.
  An earlier agent answers with one page, which is a stream of one line, so the next-page header and its fallback are gone.

Seconds, on 4 cores that also ran builds of low priority. Old and new ran alternately with busy loops, three times each with two listings of each format. The other rows
ran once, with three listings. Only the old build had link-time optimisation.

| Build and link | All hosts up | A failed rack |
|---|---|---|
| Old, 45 MiB/s, busy loops | 1.54 to 2.19 | 1.89 to 2.75 |
| Only the hosts read first, likewise | 1.82 to 2.20 | 1.97 to 2.26 |
| **New, likewise** | 1.37 to 1.69 | 1.24 to 1.69 |
| New, likewise, at a load average above 100 | 1.58 to 1.90 | 1.55 to 1.92 |
| New, 45 MiB/s | 1.05 to 1.27 | 1.09 to 1.23 |
| New, 100 MiB/s | 0.66 to 0.82 | 0.88 to 1.00 |

The peak memory of the agent grew from 80 to 84 MiB to 95 to 98 MiB, and reaches 127 MiB without a link limit. A client that stops reading holds those batches until
it disconnects. The roofline at 45 MiB/s is 0.87 s. The link probably idles while etcd prepares a batch, since a request needs the last key of the one before.
The keys of the statuses could serve as split points; that was not built.

## Figures of release 0.1.0

`cargo bench -p understudy --bench listing`, as root, lists 60,000 generated matches of 400 hosts, a third of them with a
failover. Three etcd members with TLS, one agent and the command share 4 cores of that VM. Both links have the given rate
and no added delay. The agent reads 41 MB and sends 1.9 MB. Ranges span six listings.

| Links | `match list --json` | `match list` |
|---|---|---|
| 100 MiB/s | 0.86 to 1.02 s | 0.78 to 0.99 s |
| 45 MiB/s | 1.27 to 1.48 s | 1.27 to 1.42 s |
| 45 MiB/s, with a busy loop on each core | 1.73 to 2.18 s | 1.65 to 2.14 s |
