# A member that crashed during its export never fetched the files

An independent test of the fixes for results, run by a model, found it. The restarted backup had no files after 70 s, so they kept one copy.

**Cause.** An agent resumed only the repairs of matches with an end marker, which a member writes after it has learned of the end.

**Fix.** A host stores the name of each match of which it has a replica. After a restart it completes every copy that the record expects it to have, and waits for the end if
necessary. A listing of all records at each start was rejected, since a rack that returns would repeat it on every host.

**Test.** `zeros_that_a_power_loss_leaves_are_not_served` removes the marker.

**Cost.** One small file for each replica, and one read of a record for each incomplete directory at a start.
