# The operator API

All figures are from `cargo bench -p understudy --bench operator_api`, 8 agents on a shared 32-core VM. The load average
was between 50 and 140, so differences below about 20% are noise.

## Reaching a cluster in which one agent is stopped

A stopped agent's kernel accepts the connection, and nothing answers. A start may rightly take two minutes and a drain
longer, so no request timeout suits both.

| Option | Verdict |
|---|---|
| A short timeout, then the next agent | Not built: it fails every long request |
| Send to the next agent after a fixed delay | Not built: a slow start would run on every agent |
| Probe `/healthz` on the same HTTP/2 connection, and add the next agent only when a probe is unanswered | Chosen |

The first attempt keeps running, so a wrong suspicion costs one duplicate, which the compare-and-swap of a start absorbs.
With one of 8 agents stopped, `host list` takes 9 to 12 ms (median), and 0.42 s when it tries that agent first: 100 ms
before the probe and 300 ms for it. Agents forward with the same probe.

The test of six concurrent equal starts found that each loser left its seeded candidate on the other host for good. The
loser now dismisses it.

## The state of a match

The record changes only when a repair completes, so `protected` cannot be read from it. The state combines the record
with each member's agent: live, silent (no heartbeat here), expired (no liveness record) or replaced (the host has a new
agent id). Hosts are read after the record, so another agent id is always a later one.

Only "both replaced" is certain, and only that is written to the arbiter. "Both expired" is shown as `lost` without a
write: showing `recovering` for ever would hide a dead match, and writing would destroy one whose hosts are only paused.

Wrong guess: that the status names the right spare when a drain returns. The primary rewrites it 200 ms later, and a
test saw the drained host listed. A spare on a cordoned host is now null, since primaries abandon those anyway.

## Listing 60,000 matches

A listing cost about 0.6 s of CPU in the agent (mostly JSON), spread thinly over many functions. Within one API page, the
scans of records and statuses run concurrently and decoding overlaps the next request; between pages nothing overlaps.
Old and new ran alternately, three times each with five listings a run.

| Page | Built-in: medians; worst | etcd: medians; worst |
|---|---|---|
| 10,000 | 1.04, 0.95, 0.95 s; 1.14 s | 1.01, 0.96, 0.97 s; 1.19 s |
| 32,768 | 0.88, 0.89, 0.81 s; 0.91 s | 0.87, 0.91, 0.94 s; 1.48 s |

Earlier runs of the small page, at a load average of 70 to 110, took about 2 s. The copied statuses have one history
entry; with 16 each, a listing would move several times the bytes. Storing the history under its own key would remove
that, and was not tried.

## Starts

A start cost 28 ms of CPU in all, 39% of it in the three match processes. More than 5% was P-384 arithmetic, because that
is the default key type of rcgen 0.14.12. Certificates are now P-256. This did not change the rate: 299 to 391 starts a
second before and 290 to 373 after, with 128 in flight. The rate follows concurrency, because no start of the idle server
took less than 267 ms. With 400 in flight it was 352 to 510. The source of that floor was not traced.

## Ports of a local cluster

Wrong guess: that random free ports among 22,000 would not collide. In the first run of 30 parallel tests, two clusters
failed to start, because a port is free between its probe and the agent's bind. A new cluster could also take the port of
another's dead agent. Each cluster now has a random address in 127.0.0.0/8 of its own, which needs no lock or retry.

## Figures of release 0.1.0

`cargo bench -p understudy --bench operator_api -- [--etcd]`, with 8 agents on one shared 32-core
AMD EPYC VM. Ranges span all runs.

| Measure | Built-in arbiter | etcd 3.4, three members |
|---|---|---|
| Starts a second of an idle server, each with a backup and a spare, with `--concurrency 400 --start-count 2000` | 458 to 510 | 352 to 436 |
| Slowest `host list` while one agent is stopped | 0.42 s | 0.42 s |
