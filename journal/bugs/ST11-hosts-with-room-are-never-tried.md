# ST11: hosts with room are never tried behind five full disks

**Found by** an independent test of stored data, run by a model.

**Symptom.** Ten hosts lacked the room for the final files of six matches. Two empty hosts were started, and only one to three matches were saved.

**Cause.** An attempt ends after five failed candidates, and every attempt had the same order.

**Fix.** An agent remembers for 10 minutes when each host has failed to take a copy, and tries the latest last. A host refuses an archive that exceeds its free space before it writes. See [the options](../results-repairs.md).

**Test.** `repeated_attempts_reach_the_one_host_with_room`.
