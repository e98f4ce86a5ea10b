# UO5: a drain succeeded while its host had the only copy of a running match's output

**Found by** an independent test of the operator's tools, run by a model. The disk of the primary's host was full. The backup's host was drained and wiped, and released
output was gone. It repeats with 60 MB of output if the other disks take 100 ms for a write, with default spares: the drain returned after 0.3 s.

**Cause.** A drain copied only the results of ended matches, and only from their holders. A new member gets from a transfer what the disk of the primary
delivers at once, and fetches the rest later. Nothing waited for that. A former member of a match that had ended since was skipped too.

**Fix.** A drain hands over every match of which its disk has a byte. For a running match each member fetches what it lacks directly from the draining host, syncs, and
confirms that it is still a member, so that a drain of its own host comes later. One member must succeed. The drain also fails if the host cannot list its disk.
A copy on a third host was rejected, since only a recorded end can name one.

**Tests.** `a_drain_fails_until_a_member_has_stored_the_output_of_a_running_match`, `a_former_member_hands_over_the_output_of_a_match_that_has_ended_since`.

**Cost.** Two requests and two syncs for each stored match, and the time of the copy: 5 s in the case above.

## WS5: the fix kept an upgraded host from draining

**Found by** an independent test of spares and moves, run by a model.

**Cause.** Members of an earlier release refuse the request, also if they have every byte.

**Fix.** The draining host reads their copies, and compares them with its own. It fails only if both lack some bytes.

**Test.** `a_drain_compares_its_output_with_that_of_members_of_an_earlier_release`.

**Cost.** The drain downloads what it stores of such a match. An old agent cannot be asked to sync.
