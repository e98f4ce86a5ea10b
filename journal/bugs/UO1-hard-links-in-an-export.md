# UO1: a download omits the other hard links of a written file

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A program wrote a declared file with two names. `match files` returned the name that it had opened, with exit code 0, so the next match read the old content under the other.

**Cause.** The export walks the nodes of the virtual file system, and a name has no node until the program looks it up.

**Fix.** If a written node has names that were never looked up, the export finds them in the indexes of the declared trees. It places each below its nearest known directory, so renames and removals apply.

**Test.** `an_export_has_the_hard_links_of_a_written_file_that_were_never_looked_up`.

**Cost.** Such an export reads each index once.
