# DC8: an idempotency key stayed valid after `Ready` and `Allocate`

**Found by** an independent test, in the code. An allocated program calls `Ready` and at once `Allocate`. A retry with the key of the earlier allocation then got the match, with tokens, although it had begun another game.

**Cause.** Only the latest report is stored, so the arbiter saw `Allocated` twice, and never the return that ends a key.

**Fix.** A report that awaits its confirmation comes from a ready program, and is always stored before the program sees its allocation. It now ends the key.

**Rejected.** A count of returns in the report, which would change the outputs of recordings.

**Limit.** `Reserve` and then `Allocate` on an allocated match, between two writes, leave the key valid. The program has not been ready then.

**Test.** `an_allocation_by_the_program_ends_the_previous_one_although_its_ready_was_not_stored`.
