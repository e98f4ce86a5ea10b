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

## Open

`understudy-sim replay SEED --stored crates/understudy-sim/tests/simulation/open_failures.jsonl` shows each but the variant of 1053799. Those from 1550083 on were only read, so their causes are not certain.

| Seed | What happens | Tried |
|---|---|---|
| 1080253 (FS7) | Two members: the primary starves, and the follower cannot fetch a file from it | A hand-over to the follower. It must adopt the highest log with its files, and so resigned after 300 ms. Adopting its own log would discard the only other process |
| 1376630, 1454725 (TC1) | A vote waits 20 s for dead hosts, since the only live follower is absent for 4 to 5 s | Nothing. A primary that hears nobody must not decide, or an isolated one would overwrite the majority |
| 1053799 with four copies | A former member is dismissed for its migration just before a latent damage of the primary shows, and the vote is undecided (NC1) | Nothing. The learner would have to stay for a whole pass of memory digests |
| 1550083 (SS9) | The primary releases an exit as it is deposed. Both processes are then killed, and the successor records a loss although the former primary knows the exit | Nothing |
| 1553347 | The only free host has a former member whose process starves, and the urgent copy to it does not begin | Nothing |
| 1650782 | A follower is replaced during a tick of 2.6 s, after the faults have ended | Nothing |
| 1696424 | Two of four hosts die, and a third member is damaged. The only follower has confirmed an entry that the primary lacks, so no snapshot may replace it before a commit. The match stays frozen until a further host exists | Nothing. That rule protects released output |
| 1725291 | A vote waits 18 s for a dead host after a takeover by a member that was cut off, probably as in TC1 | Nothing |
| 1878251, 1968101 | A match freezes for longer than P5 allows | Not examined |
| 2180931, 2629554 (SS9) | A migration removes an intact member before a damage shows, and the vote is one against one. The record counts it as undecided | Nothing |
| 2389274 with `--spinning-spares` (SS9) | A damaged replica takes over among killed, paused and corrupt ones, and wins an undecided vote | Nothing |
| 2195581, 2287451 | `MajorityWins` fails at the end, for a crash that was injected around or after the exit. The recorded status is not that of the crash, so the check is probably wrong | Nothing |
| 2544253 (SS9) | As 1550083 | Nothing |
| 2244273, 2316708, 2317920, 2417019, 2458962, 2526115, 2564738; with `--spinning-spares` 2195404, 2643534, 2677148 | A match freezes for longer than P5 allows | Not examined |
| 2492320, 2683360 | A follower is replaced without a fault | Not examined |
| 2319674 | A crowded member begins its move 60 s after the match has all its members, just as the time for recovery ends. This seed passes without the last two rules | Nothing |
