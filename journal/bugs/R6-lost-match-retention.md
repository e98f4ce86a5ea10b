# The output of a lost match was deleted at the first sweep

Found by four independent tests, run by a model.
`match logs` of a quiet match found no copy 8 s after its loss. A shard that was down, or a stray directory, stopped every sweep.

**Cause.** The age of a directory was that of its latest write, and a crashed host writes no end marker. A sweep ended at its first error.

**Fix.** An idle directory is compared with the record of its match. It stays until `retention` after the recorded end, and without an end for as long as the match names this host.
An agent learns the names of directories from its replicas, and from one listing for those of an earlier run. Counting from the start of the agent was rejected, since the loss can be recorded much later.

**Test.** `keeps_the_output_of_a_lost_match_until_its_loss_is_recorded_and_has_expired`.

**Cost.** One listing of the matches after a crash. No directory with a known name is removed while its arbiter shard is down.
