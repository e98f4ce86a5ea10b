# YO2: downloads never asked the second spare, former spares or older members

**Found by** an independent test of the operator's tools, run by a model. `match logs` of a lost match exited with 0 after 511 bytes, while the host of the second spare had 2,069.

**Cause.** A download asked only the hosts in the record and the status: the first spare, and the members of the last two or three epochs.

**Fix.** The status names the second spare, whose unavailability counts as that of the [first](NR6-paused-spare-of-a-lost-match.md), and the last four former spares.
At a gap, and at the end of a lost match, the search adds the members in the history archive. Asking every host was rejected: after the loss of two racks, each of thousands of downloads would reach the whole fleet.

**Limit.** A spare from the last 0.2 to 3 s before the loss is not in the status yet.

**Tests.** `a_lost_match_has_the_output_of_its_second_spare`, `a_lost_match_has_the_output_of_a_former_spare`, `a_download_asks_a_former_member_that_the_status_no_longer_names`.

**Cost.** One more write of the status when the second spare changes. A status with one is stored as an object, about 210 bytes longer. A download of a lost match also fails, after the longest copy,
while the host of the second spare is down.
