# A hung member discarded the working process without a probe step

**Found by** a model that read the rules of [BL2](BL2-records-of-a-hung-process.md), and then by a search of the simulator for that situation alone.
The general search cannot find these: its steps are short, and its checks count a discarded process as a failure, so they accept the loss.

**Symptom.** Two members lost contact, and the process of one hung. Its log then discarded the process of the other, and the match was lost when the hung one died. 14 of 1,500 such scenarios lost the match.

| Cause | Rule |
|---|---|
| A report had only the steps that a process had finished. One in its first step after the common prefix seemed to have none to lose | A report also counts the records that the process has been given |
| The primary withheld its log while the probe step ran, but not while it waited for a file before that step | It withholds the log from when the step is due. No bound on held output delays that step |
| A claimant adopted the later log of the other member unless that process was known to have stalled. An idle one is not | With two members it keeps its own log, and shows by a probe step that it can continue |
| The primary looked for conflicts before it appended a record, and sends a record with a file at once. This comes from reading, and no scenario shows it | It looks again before it sends |

None of 8,000 scenarios loses the match now.

The same search showed freezes under a starved primary whose only follower was ahead of the log, and so could never overtake it. A step on an overloaded host now counts as blocked after 1 s if no follower can run it, and the host of one is not overloaded.

## Three members

The same search with three members and two hung processes lost 21 of 2,500 matches by discarding the third process. A plain partition of 400 ms lost 10 of 10.

| Cause | Rule |
|---|---|
| No probe step ran if one other follower seemed to work | Only two such followers make it unnecessary. A claimant keeps its own log with three members too |
| A background copy overwrote the process while the log was still withheld | It waits for the probe step |

**Open (DQ1).** 2 of 1,200 scenarios still lose the match, against 10 before. A background copy overwrites a follower that lacks a file, or one that is ahead of a log with no later record, since the other follower has not been found stalled yet.
Keeping the process in each repair of three members would close that. It would cost each of them a second process, and a whole copy whenever the log discards the first meanwhile, so it was not done.
`copy_from_two_hung_members_does_not_overwrite_a_follower_that_lacks_a_file` is expected to fail.

## Cost and tests

**Cost.** With three members, a former primary with further records gets the log one step later. One byte in a report. A member of two or three that has missed a whole epoch no longer adopts it, so the other needs a copy even if the claimant had run no record of its own.

**What remains.** A probe step can be short although the next tick never ends, for example if it only delivers a clock sample. In 1 of 77 runs on real agents, with memory that was changed so that each later tick spins, that process
won at once, probably in this way, and its copy carried the damage. No finite number of steps excludes that, and two members cannot outvote a damaged one (NC1).
Two of the 8,000 scenarios freeze for slightly over 3 s under starvation. In one, a vote takes the time for which the follower was cut off for the length of the step, and waits half as long again.

**Tests.** `hung_process_never_discards_the_working_one` fails without each of the first three rules. `successor_that_spins_does_not_discard_a_process_in_its_first_further_step` shows the first.
The two other tests of `rival_search.rs` show the rules for three members.
