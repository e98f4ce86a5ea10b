# TT2: a test of absent hosts fails if their match starts to move

**Found by** a run of all tests on `2831855c`, on a loaded machine. It is **open.**

**Symptom.** `the_name_of_a_match_on_absent_hosts_stays_taken_until_an_operator_declares_them_dead` cuts both members of a match off from etcd, empties etcd twice, and declares their hosts dead. It then expects the name to be free. The match was listed as lost instead.

**Cause.** The log of `host-1`, which is no member, shows a learner of that match, which retired 1.2 s after the second loss. A host offers the saved record of a match that it has left, and `accept-records` records a match whose members are declared dead as lost.
That fits what the operator declared. But the manual says that such a match plays on without a record, and a recorded end stops any replica that still runs, so a second reader counts it as a broken promise. I infer that the learner began because one member counted as cut off from etcd before the other did. No log shows that decision.

**Tried.**

| Attempt | Result |
|---|---|
| Six further runs of that build, and six of a later one with 0 to 6 s before the second loss | All passed |
| A reservation that fits only the two hosts, so that no learner can start | Admission refuses that match, since it needs two hosts with room after the loss of any rack |

Not tried: a third large host that is cut off as well, or other hosts that restart with less capacity once the match runs.

The steps of the test are unchanged. It runs in the profile `timing`, whose result `scripts/test` prints without failing. Its part before the declaration also runs as `…_stays_taken_through_two_losses`, which gates.
