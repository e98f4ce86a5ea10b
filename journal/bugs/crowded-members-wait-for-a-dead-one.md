# Three members stayed in two zones for 20 s

**Found by** `match_without_room_for_a_fourth_member_survives_a_pause_and_then_a_zone`, once [follower sets](../follower-sets.md) had changed the hosts that its seeds draw. It lost a match.

**Cause.** A primary moved a crowded member only while it had no learner. A dead member stays a learner for 15 s, in case it returns for a vote, and the next check came up to 5 s later.
The test leaves 18 s. Before the sets, one of its seeds was late too, but that match happened to survive.

**Fix.** A learner whose host has failed no longer delays the move. It now follows the removal within 5 s. A host that returns within the 15 s may have cost one needless copy, if no host took a fourth member meanwhile.

**Test.** The same, unchanged.
