# LR1: a match was lost during the repair of a drift

## What happened

An independent test ran matches of three members whose program drifts every 1.3 s. It crashed the host of the last member, and 0.1 s later paused that of the primary for 0.5 s.
That lost one match in 18 rounds, and three matches of four members in one run at a load average of 135.

1. The primary has released steps that only one follower has verified. The others are outvoted, and await their copies.
2. That follower dies. The primary appends further records, which reach nobody, and pauses.
3. An outvoted follower takes over without those records. It cannot reproduce the binding entry, or fails on the log.
4. The former primary returns, and receives the new start entry. That drops records which its process has run, so rule 19 discarded the only intact process.

## Reproduction

**The wrong guess** was that the simulator missed it because its drift never makes a process fail. It had run into the loss, and had accepted it: P6 counts a discarded process as a failure, and with a dead
host nobody records the loss, so the outcome showed neither an end nor a long gap. `Outcome::is_lost` now shows it. A plain `Drift` loses as many runs as the new `FatalDrift`.

The original recipe is also a poor one. A program that always drifts is mostly frozen at an unreleased step, from which any follower can continue; 36 such rounds on a cluster lost nothing.
Dropping the transfers to the damaged followers holds the match in step 1.

| Three and four members | Before | After |
|---|---|---|
| Simulator, `deposed_primary_resumes_the_match_if_no_other_process_can` | 62 of 80 runs lost | 0 of 80, and no freeze over 1 s |
| Cluster, the audit's `pause_the_only_intact_member`, up to three rounds a run | 6 of 6 runs lost | 0 of 6 |

## Options

| Option | Result |
|---|---|
| **Keep the process until the log has another record for one of its steps (rule 41)** | Chosen. A primary without a usable process appends no record, so it can hand over to that process. The successor appends the dropped records again, which any primary is free to do. Seals and ranks do not change |
| The claimant resigns, and leaves the returning member its longer log | It changes which log wins. With four members the start entry has reached a second follower, so the longer log can no longer win any seal |
| The claimant appends its start entry only once it has reproduced the binding entry | Every takeover would run its backlog before the first round trip instead of during it. A process can still fail on the adopted records after that entry |
| An outvoted follower never claims | The primary may be dead, and the vote wrong or void |
| A process that is ahead also verifies | The next record discards it, so a release or a change of members would rely on a copy that is about to go |

Records are compared by their bytes, so a further follower that had run the same records keeps its process too. A primary overwrites a process that is ahead only once its own has run the whole adopted log.

What remains counts as a failure under P6: the winner has reproduced the log and has appended a record, and then dies before its copy is complete.

# LR2: a drifted primary dies with its verifier

The primary P drifts, and appends a digest entry for the verifier A. B stores it. P and A die before P has learned of the difference and has retracted the entry. B is intact, and does not resume.

**No rule of B can do better.** Let B be the one that has drifted instead. A confirms, B acknowledges, P releases the output, and P and A die. B has the same log, the same messages and a result that differs, and resuming would roll players back.
Two survivors of four members that agree do not help: a program that draws one random bit gives P and A one result and both survivors the other (`VoidByMajority` in the model).

Only a slower commit closes the window, and neither was built:

| Option | Cost |
|---|---|
| B gets the entry only after A has confirmed it | A second round trip, or with a message from A to B half of one, for every output |
| B acknowledges only what it has reproduced | No follower is lazy, and players wait for the slower of two executions |

The window is one round trip, and it needs three faults. P6 therefore counts the drift of a primary as a failure of its own.

The checker had approximated this by counting failures, which was too strict for four members and too lenient for three. It now accepts a loss exactly if a survivor holds an unretracted entry of a drifted primary whose author and verifier
are both destroyed, and no survivor has the author's state. `crash_of_a_drifted_primary_loses_the_match_only_together_with_its_verifier` scans one tick for each follower.
`match_survives_the_crash_of_a_drifted_primary_together_with_its_verifier` is expected to fail.

A code review found the same as CR10, with the verifier crashing first. That does not widen the window: the primary names a second verifier after 2 ms, and retracts the entry when that one differs.
