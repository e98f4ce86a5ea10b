# ZL2: a host that had lost only an added shard kept its backups

**Found by** an independent test of placement, run by a model. A crash of their primary then froze the matches of that shard.

**Cause.** Isolation was inferred only from liveness records, which are in shard 0.

**Fix.** Heartbeats carry the shards that have been silent for 10 s, and those that have answered for 10 s (`detector/shard_monitor.rs`). A host is isolated from a shard that it has lost
and that is stable on another host. In an outage no host has it stable, so nothing moves. Replicas move by the shard of their match.

**Tests.** `a_host_is_isolated_from_an_added_shard_only_if_that_answers_another_host` and `long_outage_of_the_arbiter_isolates_no_host`.

**Cost.** A heartbeat has 4 to 6 more bytes. Moves start 10 s after the fault instead of 22 s, so a shorter partition causes copies.
