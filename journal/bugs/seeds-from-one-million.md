# The seeds from 1,000,000 on

| Seeds | Code | Failures |
|---|---|---|
| 1,000,000 to 1,334,999 | 786423c2 | 22, of which nine let damaged memory win or migrate |
| 1,335,000 to 1,439,999 | The first seven rules below, on e5bdcdab | 1 |
| 1,440,000 to 1,469,999 | The first nine rules, on f400f09b | 1 |
| 1,470,000 to 1,739,999 | 0a44a405 | 10 |
| 1,740,000 to 2,064,999 | 5747ffe3 | 3 |
| 2,065,000 to 2,699,999 | All rules | 19. Nine of the first ten also fail on 5747ffe3 |

The fixed ones are in `regressions.jsonl`. The rate fell from one in 15,000 to one in 38,000 in the 1,230,000 seeds from 1,470,000 on. Most failures are of a kind that is seen once.

## Rules

| Seeds | Symptom | Cause | Rule |
|---|---|---|---|
| 1023367, 1053799, 1163573 | Damaged memory of the primary won one against one | The second intact replica was a former member that had asked to migrate. The primary dismissed it during the vote | Such a learner stays while a vote is open or a copy awaits a witness. An eviction does not wait |
| 1184994 | Two damaged replicas and two intact ones took turns to win | All witnesses were dead, so each copy was certified at once, also one made after the damage | A copy must first agree with an earlier one whose certification was waived |
| 1255601 | A migration handed over to damaged memory | The primary had just taken over after a pause. Its scan consisted of old digest records, which the follower had run before the damage | The scan starts when the primary has run the adopted log |
| 1078045, 1137594 | A starved primary froze four members for as long as it starved | It was suspended for a snapshot, so no step was late and no vote began | A process on an overloaded host is blocked once it has listed its pages for 1 s. The freeze is 1.3 s |
| 1214250 | Players waited 5 s for a stalled copy | It had begun in the background, and kept that timeout | It starts again in the foreground after 300 ms without progress |
| 1136275 | A learner never got the log, and its host stayed unusable | The log of a second copy of a new match began after the end of the successor's, so no common prefix existed | All snapshots of a new match start at its retained log |
| 1059397 | A follower was replaced during a slow tick, with no fault | A join counted as output that the follower should have announced, but a process announces only what it writes | Only steps with written output show the position of a follower |
| 1126884, 1248091, 1332761, 12298 | A vote waited twice 15 s for dead hosts | The successor had been paused, cut off or not yet a member, and had not counted their absence | `Offer` carries the absence that the former primary has counted. The successor adopts it if its own detector agrees within 1 s |
| 1145166, 1305626 | A sole survivor waited for a learner that spun | The learner got the 15 s of a voter, although it had met no witness. With 1 s, its stall ended the demand for its step, and so ended itself | Such a learner gets 1 s, and only progress ends a stall |
| 1532683 | The primary started and cancelled a copy every millisecond, while players waited | It searched a new host for a departing member, and cancelled that for the repair of another member's lost process | The repair goes first |
| 1582760, 1548250 | A damaged copy won, or a match stayed frozen, beside an intact member that had returned from a pause | The successor was a copy, whose log began at its snapshot. The member could not catch up, and so could not vote | A snapshot carries up to 512 KiB of the log that the primary retains. A longer absence still costs the vote |
| 1608945 | The files of a forced stop came from a process that contradicted released output | No other process was left, and the end named that one | Such a process supplies no results |

**The first rule deadlocked at first.** The learner that stayed was the only witness. It runs only released steps, and nothing was released until it had certified a copy.
The named scenario `former_member_that_asks_to_leave_votes_first` showed that, and none of the three seeds. Certification is now also waived while no follower that stays can verify.

**Two relaxations of P5 were withdrawn.** They excused a spinning learner and the pause of a successor. A third and a fourth seed of the same kinds showed that the rules on absences and on stalls were missing.

Seed 1240849, a primary on a host that runs 1.5% of the time, passes since the rules for late shards. Its cause was not found. Seeds 1537468 and 2030954 pass since the last two rules, perhaps only by a change of their timing. A variant of the stored seed 113807 passes since the first seven rules.

## Checks that were wrong

| Seeds | The check demanded | Now |
|---|---|---|
| 1088536, 1170938 | That followers outvote the primary although they cannot fetch the file of the step | They do not answer, like a stopped process. NC1 describes the copy that follows |
| 1134919 | That a former primary votes although it is ahead of the log | It is no witness once a copy replaces it |
| 1110536 | That a replica votes on a damage that came after its migration | Its certified successor takes its role |
| 1222772 | A move within 70 s of the last fault, although a vote had held up the transfer that excludes a host for 60 s | The 70 s count from the end of that vote |

## The second pass

Each of the 29 stored scenarios ran with the delays of 25 seeds, before and after the changes, since one seed may pass by a mere shift of its timing.

| Seeds | Failures of 25, before and after | Symptom | Cause | Rule |
|---|---|---|---|---|
| 1550083, 2544253 | 9 and 2, then 0 | An exit was recorded as a loss, once after players had been told of it | Both processes were killed. Only the former primary knew that the exit was released | A report says whether its replica knows that. A primary hands over to such a member instead of recording a loss |
| 2629554 | 25, then 0 | Damaged memory won one against one | A former member replaced a migrating one without a pass of memory digests, and that one was dismissed | A leaving learner stays for a pass if only one other follower could vote |
| 1696424, 2526115 | 10 and 21, then 0 | Two members stayed frozen without a free host | [CR5](CR3-CR5-CR6-CR13-full-clusters-and-permanent-crashes.md) | |
| 2317920, 2564738 | 6 and 2, then 0 | Every urgent copy went to one host whose transfers stalled | A new host always came before a follower, and that before a stalled follower | They take turns |
| 2244273 | 12, then 0 | A primary with a stopped process did not hand over | The only follower was ahead of the log | Such a follower may succeed a blocked primary |
| 2677148, 1553347, 1376630 | 25 each, then 0 | A sole survivor of two members waited up to 15 s | The first counted a dead member as a voter beside a spinning learner. The other two were not traced, and passed with the same changes | A match of two members counts no silent voter when it decides how long a follower may compute |
| 2492320 | 1 | A follower was removed after the faults had ended | The claim was fixed while a lost read was in flight, and left after its timeout | A change stays cancellable until its claim can be sent |

The check was wrong in these:

| Seeds | The check demanded | Now |
|---|---|---|
| 2195581, 2287451 | That a crash which was injected after the exit loses a vote | Only a crash that has ended the program counts |
| 2316708 | That an uncertified copy with other memory verifies, while no transfer can reach any host | Such a copy needs a transfer |
| 2389274 | That a corrupt copy supports the intact member | It is no witness |

Keeping the steps with output in a snapshot did not fix 2643534, whose match has no output, and was dropped.

## The seeds from 3,000,000 on

| Seeds | Code | Failures |
|---|---|---|
| 3,000,000 to 3,019,999 | 93c1c224 with [narrower checks](../second-reading-of-changed-tests.md#three-checks-of-the-simulator-that-were-wider-than-needed) | 1, since fixed |
| 3,020,000 to 3,059,999 | The fixes of CQ2, FS7 and DR1 | None |
| 0 to 23,999 | The [rules for a hung rival](hung-rival-skips-its-probe-step.md) of two members | None |
| 3,060,000 to 3,079,999 | Those for three members too | 1: seed 3067704, which also fails on 93c1c224 |

## Open

`understudy-sim replay SEED --stored crates/understudy-sim/tests/simulation/open_failures.jsonl` runs each. Some fail only with the delays of a neighbouring seed.
The seeds of [FS7](FS7-follower-without-a-file.md), and two of [TC1](TC1-absence-without-a-live-peer.md), have since been fixed.

| Seed | Failures of 25 | What happens | Tried |
|---|---|---|---|
| 2180931 (NC1) | 9 | Two members. The damaged follower takes over while the primary is cut off, and wins one against one beside a former member. The record counts it as undecided | It failed 4 times before the follower [kept its process](CR8-BC5-copy-destroys-the-last-successor.md) during its copy. Without that process, the death of the primary loses the match |
| 2643534 with `--spinning-spares` (TC1) | 17 | A sole survivor waits for a former member that spins. The match has no player | Without output, nothing shows that the learner is behind and not in a long step |
| 1968101 | 22 | After a vote of 15 s, 3 s without updates and a further takeover, one player needs over 3 s to find the primary | Nothing |
| 2417019 | 3 | An urgent copy goes to a host that loses 10% of its packets, and advances too slowly | Nothing. Placement does not avoid lossy hosts |
| 1650782, 2683360, and probably 3067704 | 1 each for the first two | A lazy follower is replaced while it runs a tick of over 1 s. In the second, the primary is new and does not know how long that step takes | Nothing. It costs a copy, and no freeze |
| 2319674 | 2 | A crowded member begins its move 60 s after a transfer to its host has stalled, just as the time for recovery ends | Nothing |
