# BQ2: a full host overwrote the only process that could continue

**Found by** an independent test of the fix of CR8, run by a model.

**Symptom.** Two hosts with a `memory_capacity` of 1 GiB ran a match of 600 MiB. The process of the follower paused for 0.6 s, the host of the primary died 1 s later, and the match was lost.

**Cause.** The primary asked the target to keep its process. A target without the capacity for a second one ignored that, although it knew neither whether the process would resume nor whether another host had room.

**Fix.** The target never overrides the request. It gets the memory, or refuses:

1. The second process may exceed `memory_capacity`, which bounds requests and not use, if the machine and its cgroups stay below 80% of their memory with it. The surplus process ends with the transfer.
2. Otherwise an urgent copy evicts what other matches can spare.
3. Otherwise the host refuses, and the primary tries other hosts, or continues when the process resumes.

The primary asks for an overwrite only if players still wait: 1 s after the first refusal if the process is outvoted, and 15 s after it if the process has stalled.

| Option | Result |
|---|---|
| Never overwrite | A drift or a lasting hang would freeze the match for as long as the fleet is full, which is [F7](F7-drift-on-full-hosts.md) again |
| Only evict and wait | It covers a stall. After a preemption, every host at its capacity would still overwrite |
| Evict before exceeding the capacity | A pause of 0.3 s would cost other matches a member, while memory is unused |

**Cost.** A host at its capacity now [fills a second process](BQ3-whole-copy-after-each-drift.md), like any other. If its memory is really in use and no other host has room, a hung follower freezes the match for 15 s, and a drift for 1 s more.

**What remains.** In that last case the primary can still die during the overwrite. The follower has then drifted, been preempted, or hung for 15 s, and counts as a failure under P6.
`outvoted_process_survives_the_crash_of_the_primary_if_no_host_has_room` shows it, and is expected to fail. A fix would have to hold the changed pages elsewhere until the snapshot is complete. That needs memory or disk in proportion
to them, which such a host may lack too, and a copy that verifies pages without a process.

A background repair never overwrites. It is due if only the memory of the follower differs, and such a host refuses it for as long as it is full, with retries at most 5 minutes apart.
Another host with room takes the copy instead (`follower_with_other_memory_is_replaced_on_another_host`). Without one, the follower keeps its process on purpose. It still reproduces all output, and two members cannot tell whose memory
is damaged, so an overwrite would risk the match and gain nothing.

**Tests.** `last_successor.rs` in the simulator, and `a_stalled_backup_on_a_full_host_keeps_its_process_during_its_copy` on real agents.
