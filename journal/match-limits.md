# What one match can take from its host

A review of `docs/guarantees.md` left four ways in which one match could harm its host or other matches under default settings.

## Console output

It had no quota, and a member without a spare sends all of it during a freeze.

| Option | Result |
|---|---|
| A quota in the match store of each host | Rejected. Hosts could differ, and `logs --follow` relies on equal offsets on every member |
| Keep the last N bytes, and punch holes | Rejected. A slow follower would skip bytes silently, and a seeding would have to copy a moving window |
| Fail the program's writes | Rejected. Most programs ignore the error, and others would end the match over a log |
| Keep the first 64 MiB, and append the last 64 KiB at the exit | Chosen. It is a function of the verified output and is seeded, so offsets and following are unchanged. The tail keeps a crash message |

The quota is a constant, because `ProgramSpec` is part of the released recording format. 64 MiB is 18 KiB/s for an hour, and 0.54 s
of a 1 Gbit/s link.

## Recordings

They first stayed unbounded, because a truncated one lacks the crash that it is made for. But one TCP player who floods a recorded match
wrote 512 MiB in 10 s. A recording now ends with the entry that reaches 512 MiB, almost twice an hour of `full`. A tail cannot be kept, since
replay starts at step 1. The rule uses only the length, which is already seeded, so no format changes, and `replay` recognises the quota by
the length of the file. A marker in the console output was rejected: members of different releases would disagree on its offsets.

The suite tests the boundary only. The whole path was checked once, with 540 MiB through `understudy proxy`: both members had the same
536,873,189 bytes, the match stayed in epoch 1, and all 4,783 steps replayed. If a match at its quota moves to an agent of an earlier
release, that agent appends again after the gap; this was not tested.

## Memory

The agent read `/proc/PID/status` once a second. The rlimits were rejected from their definitions, without a prototype:

| Option | Result |
|---|---|
| `RLIMIT_AS` | Go, Java and Node reserve far more address space than they use |
| `RLIMIT_DATA` | It counts writable mappings, not pages. A process that fills a mapping and then makes it read-only escapes it, and `mprotect` must stay allowed. A large `MAP_NORESERVE` mapping, which the runtime supports, would fail on both members |
| A cgroup v2 for each process | Chosen where systemd delegates one. It counts pages, and the program sees nothing of it |
| A poll whose interval follows the headroom | Chosen everywhere. At the default limit it reads every 0.6 s |

The cgroup has the bound of the poll, so the runtime's own check, which players see as a reason, still comes first. Moving a process
into a cgroup waits for an RCU grace period, so a background thread does it, and a spare is moved when it is first staged. A failover
therefore does not wait for it. Spares had no limit before, although the process of the sender chooses their pages.

The test suite covers the cgroup only on a directory of plain files. The real check was made once, in QEMU with Linux 6.12 and
systemd 252: two agents under the packaged unit, and `untrusted_server.c` with `--memory-limit 64MiB` and `host-hold 1500000000`. Both
agents were stopped with SIGSTOP once the allocation had started. Linux killed both replicas at 583 MiB of anonymous memory, against a
`memory.max` of 584 MiB. A second match stayed in epoch 1, the cgroups of the dead processes were removed, and an agent that was
killed came back with its delegation. The cost of 450 cgroups on a full host is not measured. The poll took 0.1% of a core
in agents with 4 to 8 processes, in a development build; a full host reads about 2.4 times as often as before.

## Cached content

The content service opened any hash for any process, so a program that bypassed the runtime could confirm a guess of another match's
file. Each process now has a set of granted hashes: those in the records that it is given, and those of the inventory of a transfer.
An ungranted hash gets `EACCES` whether or not the cache has it. A cache for each match would have lost the shared page cache.

## Staging turns and exports

A process that ignored control requests held one of three staging turns, and the export lock of the whole host. A timeout on each
call was rejected: a step may legitimately take 60 s, and a process can answer each call in time and never finish the pass. A pass now
loses its turn after 30 s and continues without one. The export lock is per match, and a process is killed 10 minutes after the end of
its match. That last timeout has no test.

## A dead seeder slowed staging for two minutes

`bench faults --faults 70 --matches 8 --seed 3107` kept all promises with these changes, but two faults needed 112 and 123 s until
every match was staged again, against at most 15 s for the others. In both, the host that died was seeding a migration, and no
transfer logged an error. The target counts a seeding until its link ends, which for a silent sender is the idle timeout of 120 s, and
until then each staging chunk on that host waited 300 ms. Staging now yields only if a seeding has started or moved a chunk in the last
second. The cause is inferred from the logs and the code. The fix has a unit test, and the run was not repeated.
