# DT1: a damaged primary of three members wins if one follower is preempted

**Open.** A [second reading of the changed tests](../assertions-since-2517e9da.md) found it in the simulator. It has not been shown on real processes.

- **Symptom.** A drift makes the primary skip a step of 900 ms. Both followers run that step, and the slower one is preempted in it. The primary overwrites both, and the check `MajorityWins` fails.
  Release `2517e9da` passed this scenario. The switch to the quorum changed its test to four members, where two followers finish.
- **Cause.** A preempted result equals no other. One result thus stands against one, and `decide_vote` gives an undecided vote to the primary.
- **Fix.** None was tried. The preemption shows that the step is long, which supports the follower that has finished it, but no vote uses time now.
- **Test.** `preempted_follower_of_three_members_does_not_let_a_damaged_primary_win` is expected to fail.
