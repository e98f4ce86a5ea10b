# QM3, QM4: a repair asked no host for memory, or one in its own rack

**Found by** an independent test of the fix of K17, run by a model. A large match stayed frozen (QM3), or kept both members in one rack (QM4).

**Cause.** A host with the memory suppressed the request even if it had no slot. The choice ignored racks.

**Fix of QM3.** Such a host is omitted, at no cost. The test is `a_host_with_memory_but_no_slot_does_not_suppress_the_request`.

**QM4 is open.** Asking other racks first was tried and undone: if their members could not move, the match was still frozen after 20 s, against 1 s (QZ1).
The fix to try is a later request for the separation of the members. `a_repair_requests_memory_in_another_rack_first` is marked `should_panic`.

**Fix of QM4.** The request now goes to a host in another rack first (`a_repair_requests_memory_in_another_rack_first`). With three or four members it is seldom needed, since a repair evicts them itself.
