# QO4: after the retirement of a host, downloads of a lost match kept failing

**Found by** an independent test of upgrades, run by a model. `match logs` printed all bytes, and exited with "may continue after offset N: host game-1 does not exist".

**Cause.** Any absent holder of a lost match may have the longest copy, and the record did not say that a drain had copied it.

**Fix.** The receiver of a whole copy adds its source to `drained_hosts` in the end record, and removes itself. A download ignores the absence of those hosts.
Recording a final length was rejected, since it would hide the longer copy of a host that returns.

**Test.** `a_lost_match_needs_the_hosts_of_its_copies_but_no_drained_host`.

**Cost.** One optional field, and one more write for each lost match in a drain. A receiver of release 0.2.0 drops the field, and the download then fails as before.
