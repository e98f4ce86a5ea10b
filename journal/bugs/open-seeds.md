# Rules that the failing seeds of the simulator called for

Three of the first 30,000 seeds failed. Each is in `regressions.jsonl`. A stored race rarely survives a change of the protocol, so the named scenarios below force the same order.

| Seed | Symptom | Cause | Rule | Named scenario, before and after |
|---|---|---|---|---|
| 14815 | Two intact members of four stayed frozen | The primary drifted, and its backup died. The vote waited for a stopped follower, and the primary died in that time. Nobody was left to deny its digest entry | A primary retracts its unreleased entries when results differ, not only once it has lost the vote | `drifted_primary_that_dies_during_a_vote_does_not_bind_the_intact_members`: never resumes; 1.0 s |
| 6023 | A vote took 31 s | A pause of the primary reset the time for which two hosts had been dead | An interval without evidence does not count, and resets nothing | `pause_of_the_primary_does_not_restart_the_wait_for_dead_members`: 29.1 s; 17.3 s, with the pause of 2 s |
| 26497 | A new player could not join for over 3 s | A member died between its claim and its seal. The primary played on, and learned of the later epoch only when it removed that member, after 3 to 6 s | A primary reads the record while a member has been silent for 0.9 s, at most every 1.8 s | `player_joins_after_the_target_of_a_hand_over_has_died_with_its_claim_stored`: P5 fails in 10 of 10 runs; in none |
| 32431 | A migration handed over to different memory | A copy counted as made after the request, because its report arrived after it | The time of a copy is that of its request | None |
| 113807 | Damaged memory of the primary beat two intact followers | All followers were copies that had been certified without a witness. Such a copy had no ballot until it had differed, so the first to differ lost one against one. With that fixed, a migration handed over during the vote | Its ballot is pending until it reports the step. No planned hand-over starts during a vote on memory | None |
| 143249 | A record had two members on one host | A copy reached a restarted host before that had reported its earlier member as gone | Such a learner waits for that report | None |
| 147257 | A match of two was recorded as lost while its follower loaded a snapshot | The first answer after a pause counted as proof that it had no process | The second that a member gets for that starts when its host is alive again | None |
| 132455 | A vote took 32 s | The successor waited again for dead former members, whose absence it had stopped counting at their removal | It goes on counting while their hosts are silent | None |
| 139101, 153399 | A dead learner was kept for 30 s | The snapshot after a vote paused the primary, which reset the silence | Learners expire by the same count | None |
| 113254, 113743 | A follower was replaced without any fault | The estimate of its catch-up took one slow tick for its usual rate | The estimate starts again after a step that was late on the primary too | None |
| 303267, 324351, 324956 | A successor that spun in a released step froze its match for as long | One follower with a result was no majority, so the vote waited for a dead member | No vote can overturn the binding entry, so after 1 s it hands over to any certified member that has reproduced that | `successor_that_spins_in_a_released_step_hands_over_to_one_member`: the whole spin of 9.8 s; 3.2 s, with a pause of 1 s |

The seeds from 32431 on come from the searches below.

**The window that remains for 14815** is one round trip: the primary and its verifier die before any follower has reported the difference. Nobody can then know that the entry was not released,
and two equal results do not prove it: a program with two possible outcomes can split two against two. Seeds 100770, 139171 and 147651 lose their match so, with three or four members, which the check of losses now permits.

**Four more checks were wrong.**

| Seed | The check demanded | Now |
|---|---|---|
| 109386, 156659 | That a member continues whose state differs from what players have seen | Drift counts against the state of the latest commit, not against the last one that all members shared |
| 202727 | That the members of a lost record hold the output of the next generation, although its primary never learned of that record | The members of the unstored generation count, as they already did for P4 |
| 318670 | That a match of three copies outvotes two damaged replicas | Only four copies must. Letting the winner of a vote lead although it is uncertified did not help, and was dropped |
| 125362 | Timely updates for a player who has stopped reading | That player is exempt, as in the check of P5 |

**Options for 26497.**

| Option | Verdict |
|---|---|
| A packet of a later epoch makes the primary read the record, as in the model | It does not work. A client sends the epoch of the last packet that it has received, not that of its route, and released clients stay so |
| Read as soon as a member fails | Rejected. After a rack loss, three reads for each claim would compete with the takeovers |
| One read after 0.9 s | Rejected. A claim can be stored up to 4 s after its sender has died |
| A read after 0.9 s, and then every 1.8 s until the removal | Chosen: two or three reads for each lost follower |

## A nondeterministic program and a dead host (TC1)

All results of such a program differ, so each vote waited up to 15 s for a dead member that could have agreed with nobody.

| Option | Verdict |
|---|---|
| Do not wait if three results differ | Rejected. That is exactly the case of two damaged members of four. It also misses a program that drifts in every tick, which rarely has more than two usable processes |
| The primary remembers a vote in which all answered and differed | Rejected. It is lost with the primary, whose death is the worst case |
| The record counts three undecided votes | Chosen. It outlasts takeovers and needs no new field. One incident can count two |

The freeze after a crash fell from 14.6–17.3 s to 0.9–2.1 s, which is the delay of a repeated repair. The price: in such a match, real damage to the primary wins if the member that could outvote it is silent at that moment.
Each drift of that match is already decided for the primary, and its results carry the warning.

## A takeover after each long freeze

A trace showed a takeover 2 ms after a match had resumed. The reports of players were ignored while nothing was released, but were still valid afterwards. That also counted against the host of the primary.
They now count only from 1 s after a freeze, as they do after a takeover. Test: `reports_on_a_freeze_that_has_ended_cause_no_takeover`.

## CP1, which stays

- The only follower that spins after a slow tick cannot be told from one that still runs that tick. The former primary may return and agree with it, so this is the wait of TC1.
- The 750 ms after a hang and a crash are 335 ms of detection and the copy of 32 MiB. A shorter detection would make every stall of a disk start a copy.

## DR1, which [was fixed later](DR1-BQ4-learner-of-a-drifting-match.md)

A match of three copies and 48 MiB that drifts every 1.3 s stayed at two members until the drift ended, on a cluster and in the simulator. Its learner is outvoted before a pass of memory digests has certified it.
Each drift then renews the delay of 8 s before a background repair. A third member would be in the same state: it would store the log, and have no usable process.
