# A drain did not copy the output of a lost match

Found by an independent test of the operator commands, run by a model.
`host drain` succeeded, and the only output of a match that was listed as `lost` went with the host.

**Cause.** The drain copied only matches with a recorded end, and only from the hosts of their last members.

**Fix.** A drain fails while the host stores a match that has no running member and no recorded end, and names the remedy. Only a recorded end can list further copies, and recording the loss
would end a match whose other host is merely paused. After a recorded loss, the copies of the spare and of former members are handed over too.

**Test.** `keeps_the_output_of_a_lost_match_until_its_loss_is_recorded_and_has_expired`.

**Cost.** Such a drain needs a `match stop` first.
