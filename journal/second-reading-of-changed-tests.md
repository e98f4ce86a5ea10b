# A second reading of the tests that changed after d7416f98

The reader was a model that had written none of the changes.

| Test or check | Was it wrong? | Is the replacement as strict? |
|---|---|---|
| `commands`: a failure timeout of 500 ms by default | Yes. Its tests name the hosts of members, and a stall of the machine moved those | For what they assert. They no longer run the default timeout, which the `cluster` suite and the audit do |
| `withdraws_a_rebalancing_move_whose_target_fails` | Yes. It raced with the end of the copy | Stricter. The copy is certain to be open, and both assertions remain |
| `a_stop_within_a_step_keeps_the_files…` | Yes. The hang timeout is in CPU time, and a download waits 10 s | **It was not.** No download ran during the step any more, so one that gave up the files would have passed. It now repeats the download from the start |
| `rdrand_in_the_output…`: a step may be reported twice | Yes. It dated from one follower | It still rejects a third report, and any that goes back. It would miss one follower repaired twice for a step |
| `matches_do_not_circulate…` | Yes. The limits for slowness had come to follow the failure timeout, so it could no longer fail | Stricter, since it demands a takeover |
| The same, with a second workload | Yes. With random tolerances, no primary leaves under the first | Yes. Both keep the upper bound, and the second demands a takeover |
| K3 on a link of 1 Gbit/s | Its margin was milliseconds | Yes. As a control, seeds 0 to 11 freeze a match of a lost primary for over 3 s in 6 runs with three copies, and for at most 163 ms with four |
| CP1 and ZO9 | Yes. Any failed assertion satisfied them | Stricter. Each names its failure, and the race now checks its bound on pages |
| `is_loss_permitted` (4d4ffa2a) | Yes, in both directions | It now needs an unretracted entry whose author and verifier are destroyed. 1599b089 closes the gap that this opened in one named test |
| `Slot::is_voter` without a process that is ahead of the log | Yes. The protocol lets no such process verify | It can excuse 15 s of a vote, and no loss |
| The three checks of af3792ec | Yes, for the reasons in [open-seeds.md](bugs/open-seeds.md) | `list_acting_members` reads the members of an unstored generation from a replica, which is the one place where a safety check trusts one |
| 1baa9fdd | It moved the three open seeds to those that must pass | Stricter |
| A takeover in the fleet counts at the time of its claim | Yes. A paused claimant stored it seconds later | Yes. A claim against a host that ran at that time still fails the test |
| `system_files`: a named primary and a failure timeout of 500 ms (3d10550e) | Yes. After a takeover by a stall, it expected the files of the wrong host | Stricter. The first host is now known, not looked up |
| The wait of the benchmarks for the clocks of matches (3d10550e) | It was a precondition, not a check | A lag only raises the measured latencies, and the report notes it. A wall clock that never catches up because of a bug no longer fails a benchmark |
| The audit's `cli.logs` | Yes. The manual has both errors | Yes. The printed prefix is still compared with the history |
| The checks of `MajorityWins` and `Placement` in [the later seeds](bugs/seeds-from-one-million.md#checks-that-were-wrong), read by a second model | Yes. A witness that cannot run the step does not answer | Yes. Each exception names one cause, and a retired witness gets a successor |

## Five commits that had little testing

| Commit | Finding |
|---|---|
| The whole length of a running match | It announced the length of a former member if no member answered. The tester found the same, and 962486ba fixes it |
| Results through the end | Nothing beyond the missing record on followers, which the tester found. The third copy is one attempt: a run counts as settled with two |
| Shared scans | Correct, also across a rollback of the arbiter. A client whose own scan fails waits for it like any other, 40 s on 400 hosts |
| No new matches in shard 0 | Correct. The simulated fleet still uses shard 0 |
| Six races | Correct, but two rules were incomplete; see [the later seeds](bugs/seeds-from-one-million.md) |

## Three checks of the simulator that were wider than needed

| Check | It accepted | Now | What failed then |
|---|---|---|---|
| `OrderedEpochs` | Any rewrite of an unchanged record from epoch 3 on, after a takeover | Only by the primary of two epochs before, and not once the match has recovered | Seed 3016113. A primary that had missed an epoch renewed the record for a rival that did not wait. It now does so only if the next epoch has deposed it |
| `P5` | A freeze of any length if the only host with room refused second processes | 15 s, and only while the process of the follower there hangs | Nothing |
| `Recovery` | Changes of members for as long as one counted itself as isolated, up to 30 s | No host may do so for over 3 s after the last fault | Nothing |
