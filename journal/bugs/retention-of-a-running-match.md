# The retention sweep deleted the only copy of a running match's output

**Found by** a reading of the code by a model. It repeats on a real cluster in which the disks of both members fail writes.

**Cause.** A host that the match had left deleted its copy after `retention`, and presumed that the members had those bytes.

**Fix.** The sweep first sends both members the request of a [drain](UO5-drain-loses-output-of-a-running-match.md), and keeps the copy unless both succeed. That also keeps every copy of
a match whose loss is not recorded. After a removal it requests a repair, since a spare may have arrived meanwhile.

**Test.** `a_former_member_keeps_an_expired_copy_until_both_members_have_its_bytes`.

**Cost.** Two requests and two syncs for each such copy. While a member cannot store it, the copy stays, and each sweep asks again.
