# YO7: retiring the last members shortened the retention of their results

**Found by** an independent test of the operator's tools, run by a model. It is a remainder of [WO3](WO3-retention-of-another-host.md).

**Cause.** Only the record of a host had its `retention`, and `host remove` deletes that.

**Fix.** A host that takes a copy writes the retention of the holders into the recorded end, if it is longer than its own.

**Test.** `the_retention_of_retired_hosts_applies_to_the_copies_of_their_results`.

**Cost.** Each copy reads the records of the holders. An agent of an earlier release drops the field when it takes a copy.
