# What the simulator found in the quorum protocol

## Problem

`core::quorum::Node` had passed its model and its own seeds, but had never run under `Replica`, with files, transfers, the detector and players.
The two-member protocol had needed several hundred fixes there. The question was which rules were missing.

## Method

The checkers were ported first, and take their quorums from the record. Failures were grouped by message, and each group traced to one cause.

| Stage | Seeds | Failed |
|---|---|---|
| The node's own cluster, before any change | 100,000 | 1 |
| The first run under `Replica` | 1,000 | 50 |
| With the rule for files and the scan before a hand-over | 3,000 | 36 |
| With the first fixes of stalls | 30,000 | 39 |
| With the fixes that the named scenarios called for | 20,000 | 12 |
| Other seeds, a few fixes later | 60,000 | 34 |
| Other seeds again, with the fixes of votes and of the stalled release | 25,000 | 1 |

About a third of these failures were errors of the new checkers. `docs/simulator.md` has the final figures.

## Faults that lost a match or gave a wrong answer

| Symptom | Cause | Rule |
|---|---|---|
| After one crash, every successor stalled for good | It adopted a record whose file only the dead primary had. After two crashes, released steps could lack their files too | A record counts as stored only with its file |
| A member of two removed itself | A learner with a request to leave retired as soon as it suspected the primary, whose claim had already named it | It retires only when dismissed, or after a late read of the record |
| A stop replaced an exit that players had been sent | The successor had run the exit, but not released it in its own epoch | A binding exit is the outcome of the stop |
| A dead host became a member again | A pause of the primary restarted the timeout of a follower that was already silent | Only a silence that began in the pause is excused |
| A migration handed over to damaged memory | The scan before a planned move had not been carried over | The successor matches a whole pass, or is a new copy |

Options for the files:

| Option | Verdict |
|---|---|
| The new primary retracts a record that it cannot run | Rejected. It cannot know that nobody has the file, and it does not protect released steps |
| The file travels in the log | Rejected. Files have gigabytes, and the log is bounded at 16 MiB |
| A follower acknowledges only up to its first missing file, and drops the rest at the next epoch | Chosen. To the model such a record has not arrived, so rules 1 to 12 hold unchanged. A step with a new file waits for two fetches in parallel instead of one |

A follower that has replaced a conflicting suffix and then drops a record for its file can lower the rank of its log, against rule 40. That can cost a process, but no released entry.

## Stalls

| Symptom | Cause | Rule |
|---|---|---|
| A learner never reproduced the last digest entry | A new primary appended an entry for an earlier step than a retracted one, at which the comparison waited | The primary runs the adopted log first, so steps never decrease |
| Two members froze for a whole outage of the arbiter after a pause of 200 ms, or a migration | No follower was in both sets of the pending change, so none could verify | The leaving follower verifies, and its successor reproduces the entry before the release |
| A spinning backup of two froze the match for 15 s | The primary waited for a result that could not have changed any vote | It is stalled after 1 s and a quarter of the primary's own long step |
| A follower that was 8 s behind took 5 s to verify | Nothing compared its backlog with a snapshot | Its rate over 300 ms decides |
| Primaries handed over in a circle, which restarted each timeout | A missing commit quorum caused a hand-over although the successor could do no more | Only a primary that cannot change the members hands over |
| The only follower was never overwritten | The rule for an earlier attestation was stricter than that of the model | It does not apply if the primary has the same result |
| A claimant asked one member for its log for ever | Short answers counted as progress, and the member was chosen again | Another seal quorum is used |
| A deposed primary stayed for ever | All replicas that it knew were gone, and it never read the record | It reads while all members are silent |
| A new copy displaced a learner that had the whole state | A new primary does not know the learners of its predecessor | The learner offers itself, and the copy is cancelled |
| Nothing was released after two followers had crashed | The live one had been named for the step of a pending entry, which an earlier entry had released | A released step needs no further verifier |
| An evicted member was added again every few seconds | Without a place in the record it was no longer crowded, and offered itself | The primary rejects the replica that was evicted last |
| A match of two copied a new follower every second, for ever | Its member had lost a vote on memory but still verified, so each learner was surplus | A member whose copy has failed does not count towards the members |
| A corrupt copy froze a match of two for 15 s | The vote waited for the dead former primary | A dispute between two members drops silent former members |

For the outage, a change through three members (add the learner, then remove the follower) was considered. It needs a second claim, and leaves three members if the follower returns.
The model shows that survival does not need the successor's result before the release; promise P1 does, and the simulator checks that.

## Wrong guesses

- "A follower that lacks a released step cannot be in a long step that matters." Its report is late: a process announces a step without output only with a later one. Only a released step with output counts.
- "Half of the primary's long step is a fair allowance." It made a freeze of 9.02 s where the scenario allows 9 s, and was too little for steps of 2.5 s.

## Restored after the switch

| Weakness | Change | Result |
|---|---|---|
| 29 regression seeds were deleted with the generator | The generator of commit 2517e9da printed them into `regressions.jsonl`. Each runs as stored, and with two, three and four copies and two aims of its faults | All 203 runs pass. Seed 176674 no longer has to end with an intact primary, since its faults now destroy two members and damage the other two |
| Any three faulty members of four excused a loss | Unless all are faulty, two must be destroyed, and one of those must have been the primary after its drift. The checker does not know the verifier of an entry | That is narrower for four members. For three it also covers seeds 11722 and 24327, in which the survivor cannot know that the last entry was never released |
| Memory that keeps differing was copied up to 20 times in 15 s | The backoff starts at 2 s again. Such a follower still verifies output, so nobody waits for it | 6 to 8 drifts for two followers, where one backup had 4 |
| The winner of a vote waited another 15 s for the same dead member (seed 77100) | Each replica samples since when the hosts of its peers have failed, while it hears another. The first rule let the winner of a hand-over skip one silent voter, and missed two dead members and other takeovers (seeds 12091, 22167, 29392) | A freeze of 15 s instead of 30 s |
| A claimant that could not fetch a file resigned to a member without a process, which handed over again (seed 12632) | It goes on without that log, if it has a seal quorum | No freeze for as long as the transfers stall |

Seeds 2,000 to 31,999 had ten failures before these changes: seven restarts of a vote's wait, the claimant, and the two undeniable entries. The samples of failed hosts then ended votes before the dead
learners had expired, so the hand-over named those, and the winner waited for them again (seed 39924). It no longer names them.

**The cost of a seed** rose from 7 to about 35 ms with the switch, and no single cause explains it. A seed now has up to 9 hosts instead of 6, whose heartbeats grow with the square, and lasts 9 s instead of 5.
In a profile, the detectors and the delivery of heartbeats take 45%, `Replica::advance_match` 27% with no function above 1.2%, and the checkers under 5%. Inlining the arithmetic of times and presizing the buffers of
messages took 200 seeds from 6.5–7.5 s to 6.3–6.5 s, in three alternating runs on a loaded machine. That does not pay for more seeds in the tests.

## What remains

- The large, ignored searches of `quorum_model` have not run since its rule 37 changed. The tables of the fleet are those of the former protocol.
- After the primary's host has failed, the only other follower of three may spin in a step that is not released. The successor then waits 15 s for the absent voter.
- A copy that is not certified has no vote, even if it agrees with a certified member against its source. Damage to the primary in those 200 ms is one against one.
- With a slow arbiter, two or three members need two claims after the crash of the primary, where the old protocol needed one. At 42 ms a claim, the mean freeze is about 145, 173 and 198 ms for four, three and two members.
- Three members copy a replacement for each member that pauses. Four wait 3 to 6 s, and copy nothing for a pause of 2 s.
- The only survivor of two members must reach the arbiter itself. The old protocol let its new backup continue a claim whose reply was lost.
