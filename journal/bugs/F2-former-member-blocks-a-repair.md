# F2: a replaced member without the arbiter blocks a repair

**Found by** an independent test of the arbiter, run by a model. A match on three hosts stayed frozen while one host could not reach etcd.

**Cause.** A host refused every transfer until its former member had read the record and freed its pages.

**Fix.** That refusal ends 300 ms after the first, and the transfer then fills a new process. Retiring the member on the word of the transfer was rejected, since only the record may remove a member.

**Test.** `former_member_without_the_arbiter_does_not_block_a_repair`.

**Cost.** The host runs both processes until it reaches the arbiter.
