# CR8, BC5: a copy in place destroyed the only process that could continue

**Found by** a code review (CR8) and, for a follower that pauses, by an independent test (BC5). Models did both.

**Symptom.** One crash lost a match. With a program that draws `RDRAND` in each tick and a link of 20 MB/s, the crash of the primaries' host lost 11 of 12 matches, with two, three and four copies alike.
With two members, a preemption, a difference in memory alone, or a pause of 0.6 s of the follower's process opened the same window, for the length of the copy.

**Cause.** The target gave up its process before the first page arrived, so rule 20 was checked only at the load, when no process was left to protect. The primary also repaired the first follower in its list again and again.
In a drifting match that is the only one with the released state. The model and the module's test driver load a snapshot atomically, and the simulator counts a discarded process as a failure, so none of them showed it.

**Fix.** The primary knows which followers can reproduce the binding entry. It repairs another follower if one needs that, so those of a drifting match take turns.
If it must repair the last, the request has `keeps_process`: a second process loads the pages, and the replica exchanges the two in one step. The former process then holds the pages for the next copy, for 5 s.

| Option | Result |
|---|---|
| Always a second process | Every repair would send all pages, and need twice the memory |
| A learner on another host | It needs a free host and a claim, so a preemption would freeze the match during an outage of the arbiter |
| Buffer the changed pages, and overwrite once all have arrived | The manifest comes from a process that has already stopped running the log. A takeover during the load would still find no process |

**Cost.** A repair of the only follower sends all pages instead of the changed ones, unless it follows another within 5 s. Players wait for that, and its host holds the match twice meanwhile.
With two members, 512 MiB and 1 Gbit/s, a drift froze the match for 4.5 s instead of 0.2 to 0.4 s (BQ3). With three members it stayed at 0.2 to 0.3 s. Filling the second process from the first, on its host, [removed most of that](BQ3-whole-copy-after-each-drift.md).

**What remains.** A host without the memory for a second process still overwrote the first: [BQ2](BQ2-overwrite-on-a-full-host.md).
A process that is ahead of the log is not kept either; the next record discards it in any case.

**Tests.** The module's driver now discards the process when a transfer starts. `the_primary_can_crash_while_it_repairs_the_only_follower_that_could_continue`, `the_only_follower_keeps_a_blocked_process_until_its_copy_is_complete`,
and in the simulator `crash_of_the_primary_during_any_repair_of_a_drifting_match_loses_nothing`.
