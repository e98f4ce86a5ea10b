# UO2: the host of a spare with pages deletes the output of a lost match

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Both members of a match with `--spare pages` died. The host of the spare deleted the last copy of the output before the loss was recorded.

**Cause.** The sweep keeps a directory only if it knows the name under which to read the record. It learned names from replicas, end markers and one listing at its start. A spare with pages is none of those.

**Fix.** A host stores the name with the first bytes that a transfer brings, and the sweep reads that file.

**Test.** `the_host_of_a_spare_with_pages_keeps_the_output_of_a_match_whose_loss_is_not_recorded`.

**Cost.** One small write for each transfer.
