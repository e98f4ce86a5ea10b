# One unanswered name blocked the lookups of other names

An independent test of outbound connections, run by a model, found it. Lookups of a healthy name failed in the same match, and took 7.5 s in others.

**Cause.** Each query and each retransmission was a call of `getaddrinfo`, with 4 at a time for a match and 512 for the gateway.

**Fix.** A gateway runs one call for each name, on a thread of its own, and all queries share it. In the kernel, each name has 8 lookups beyond the limit of the match.

**Tests.** `an_unanswered_name_has_one_lookup_and_delays_no_other_name`, `the_unanswered_lookups_of_one_name_leave_room_for_another`.

**Cost.** A query can get the answer of a call that started before it.
