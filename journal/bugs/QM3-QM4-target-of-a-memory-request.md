# QM3, QM4: a repair asked no host for memory, or one in its own rack

**Found by** an independent test of the fix of K17, run by a model. A large match stayed frozen (QM3), or kept both members in one rack (QM4).

**Cause.** A host with the memory suppressed the request even if it had no slot. The choice ignored racks.

**Fix.** Such a host is omitted, and hosts of other racks are asked first.

**Tests.** `a_host_with_memory_but_no_slot_does_not_suppress_the_request`, `a_repair_requests_memory_in_another_rack_first`.

**Cost.** A host of another rack may need more moves, which prolongs the freeze.
