# JL1: `match stop` exits with 0 although the results are not saved

**Found by** a model that listed the limits in the manual.

**Symptom.** A script that stopped a match and then retired its hosts lost the results. Only a warning had said so. `match logs` already failed for withheld bytes.

**Cause.** The request returns 5 s after the end, and the command did not treat `has_unsaved_results` as a failure. The field was also false if no member could export its files.

**Fix.** The command then waits as a download of the files does, for as long as an export or a copy advances. If the results are still not saved, it prints the summary, names the cause and exits with 1. The field covers files that will never exist.

**Rejected.** Failing after the 5 s: a large export on a healthy fleet takes longer.

**Cost.** A script sees exit code 1 for a match that has ended. `--json` still prints its summary. The API is unchanged.

**Test.** `TestCluster::stop_unsaved_match`, in each test that stops a match beside failed disks or hosts.
