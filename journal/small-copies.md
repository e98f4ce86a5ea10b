# Copies of small matches

**Problem.** After a rack loss on 400 hosts, 12,000 copies of 1.5 MiB [needed over 34 s](where-the-time-goes.md) with idle links, and the target is 30 s. On 40 VMs that were 87% busy it was 25 to over 40 s.

**Floor.** A survivor sends 32 copies. Each takes three round trips of 10 ms and about 15 ms of CPU time, and two run at once. That is under 1 s, after the 3 to 6 s for which a silent member is awaited.

## Priority

The copy threads of those VMs waited for a core 50 times as long as they ran. Idle priority suits a pass over 32 MiB, but a small copy is about 20 handoffs between threads with almost no work in each.
On one overloaded machine, the copies of new matches, which have normal priority, took 0.25 s at the median. Equal copies at idle priority took 2.8 s, which is about the time after which they lose that priority.

A copy of a process with at most 4 MiB now runs at normal priority, and has no paced pass. It still waits in the queue, and still yields to repairs for which players wait. The test is `only_the_copy_of_a_large_match_runs_at_idle_priority`.

`bench failover --hosts 8 --profile small --players 1 --io drain --failures 1`, in three alternating runs of release builds on an idle machine:

| | Before | After |
|---|---|---|
| **1,100 matches, three cores for each host, 55% busy** | | |
| A copy, p90 in ms | 175, 140, 163 | 107, 121, 125 |
| Its wait in the queue, p90 in ms | 1,181, 448, 687 | 269, 344, 410 |
| All copies back, s | 10.2, 11.1, 10.5 | 7.0, 9.2, 11.1 |
| Longest gap of unaffected matches, p50 in ms | 64, 72, 74 | 76, 72, 93 |
| The same, p99 | 321, 419, 363 | 225, 283, 284 |
| **300 matches, four cores for all hosts, saturated** | | |
| A copy, p90 in ms | 1,447, 788, 1,175 | 470, 487, 586 |
| All copies back, s | Over the timeout, 10.1, 13.1 | 8.7, 8.6, 10.0 |
| Longest gap of unaffected matches, p99 in ms | 555, 290, 455 | 912, 565, 938 |

**The price** shows in the last row: without any idle core, copies that end sooner take more from the ticks meanwhile. There 16 copies shared four cores, and on a real host two to four do.
On the 40 VMs, in one run each, a build with this change and those of the takeover had its copies back after 14 s, against 15 s with only the savings of CPU, and over 20 s with neither. So its own gain is not shown there.

**Rejected:** more than two fourth copies at once. The saturated runs show that the rate of the copies is what delays ticks.

## The index

One file, a certificate store, differed between the VMs. So each had its own system tree, and downloaded about 8 MB from each first primary of its cell before its first copy from there. That is eight times a small copy,
and up to 380 MB for each host that restarts. A host now gets an index as a delta against its own: **15 KB instead of 10 MB** for one changed file, after a request of about 20 KB. The result must have the hash of the index, or the whole is downloaded.
That gain holds only for clones of one image with changed files. An independent test measured 52% of the index for one added file, and 99.6% between hosts that were installed separately, since the entries have timestamps. [Such a delta is not sent](bugs/CS2-large-index-delta-times-out.md).

| Option | Verdict |
|---|---|
| **Blocks of about 64 entries, with boundaries that depend on the entries, and offsets that the receiver computes** | Chosen. It decodes no entry |
| Chunks of bytes | An entry of another length shifts all later offsets, which take 630 KB |
| Decode the entries, so that shifted ranges of children and other change times still match | An estimated 0.1 s of CPU time for each index, which is more than sending it |
| A tree that is a base and a patch, also in the cache and in the log | It changes prerequisites, eviction and recordings. The fix of [MA7](bugs/MA7-changing-system-file.md) does that in the cache alone |

Hosts whose packages were installed separately differ in the change time of each of those files, and gain only for the rest.

## What stands in the way

| Cost | Measurement |
|---|---|
| The wait for a silent member | 3 to 6 s of the 7 to 11 s above |
| A host above 60% of its CPU refuses a fourth member | 0 to 28 refusals in each of the first six runs. It is the reserve for takeovers, and stays |
| Each index takes its full size in the memory of a primary | 10 MB for each different tree, shared by all matches of a host |
| A start makes three copies in turn, after about 27 steps of the loader | 0.1 to 0.2 s on one loaded machine, of which the copies take about half. On the busy VMs the first copy and the claim alone took 0.13 to 0.49 s in two samples |
| A host that loses the primary role during a start answers only after 10 s, since only a primary sees that the copies are complete | p99 of the starts stayed at 11 s on the 40 VMs, while p50 fell to 0.7 s. 45 of 6,205 matches had a takeover in their first second, and 118 in two. I inferred the cause from the code. The API could poll the record instead |
| A client repeats a start at another agent after a probe of 300 ms | 476 of 6,650 starts on the 40 VMs ran twice, before [CR16](bugs/CR16-each-start-reads-all-system-files.md) had its first fix. Not changed |
