# A pointer without a record failed listings, and a host took replicas of an unknown shard

**Found in** the project's own journal, and repeated by an independent test of the arbiter, run by a model.

**Symptom.** After a crash during a start, listings failed whenever an empty shard was down. Matches whose backup did not know their shard stayed frozen after a crash of the primary.

**Cause.** Only a later start or removal of the name deleted a pointer. A transfer was accepted although the shard table could not be read.

**Fix.** A listing deletes the pointers that it finds without a record, behind the fence that a removal uses. A periodic scan by every agent was rejected for its load on etcd.
A host refuses a transfer for a shard that it cannot find.

**Tests.** `a_listing_deletes_a_pointer_without_a_record_and_omits_another_version`, `an_unknown_shard_is_an_error_while_the_root_does_not_answer`.

**Cost.** A listing that meets a start between its two writes makes that start repeat them. A pointer stays until a listing reaches its shard.
