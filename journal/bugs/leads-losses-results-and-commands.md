# Leads on lost matches, results and commands

Independent tests of release 0.2.0, run by models, left these leads. None needed a further change.

| Lead | Result |
|---|---|
| Matches were lost in campaigns with overlapping crashes | Four new campaigns lost 15. In each, both members were killed: within 2 s of each other, or while no third host ran |
| Listing a snapshot near 4 GiB may depose each primary | A match of 3.7 GiB replaced its backup in 0.9 s with one reconfiguration, on a busy machine |
| Hosts of other cells may be listed as down after a write outage | From reading: a host without a liveness record is probed. It is listed as down only if it does not answer in 0.5 s, and is given up only after 10 s |
| A drain's copy is not synced | It is synced before the record names its host |
| A disk is restored from an old copy | Not run. Output only grows, so such a copy is a prefix, and the recorded length shows what it lacks |
| A download does not report deleted declared files | It is an archive of the written files, and promises no more |
| A download of 1,950 nested directories did not return | It takes 0.5 s, before and after the end |
| `match migrate` took 11 to 28 s | None of 117 in those campaigns took 10 s. A move waits for a paused host or [a lagging spare](NC4-migration-with-a-lagging-spare.md) while the match plays |
| A 405 had no `code`; `/readyz` ignored an added shard; the built-in arbiter kept its descriptor limit | All three were fixed earlier |
