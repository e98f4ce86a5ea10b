# RE4: `accept-records` still resumed a replaced member

**Found by** the author of [the first fix](RE4-MA1-replaced-member-is-trusted.md), a model, by reasoning.

**Symptom.** The match goes back, and players receive ticks again, although the operator has not allowed that.

**Cause.** Beside two dead hosts, a member was trusted if it had answers of etcd for as long as any survivor. The survivors cannot tell these two executions apart:

1. etcd fails. A moment later, the primary and another host die.
2. A zone with etcd, the primary and another host is cut off. The primary drops its other followers and plays on. Then the zone dies.

A host whose agent had restarted also counted as a witness, although its disk may be new, or its last record unsaved.

**Fix.** A match continues by default only if at most one host may have forgotten a later record. Such a host has not reported, was just removed, or has restarted since the member last had an answer.
The times of the answers no longer decide. They mark each uncertain match as `connected` or `cut off`, and `--if-uncertain continue-connected` is the earlier rule as an explicit choice.
If that choice is wrong, [no player receives a second history](AL1-second-history.md).

**Rejected.** Dropping the evidence: after the loss of a rack, the operator would have to continue all matches or none.

**Cost.** If etcd loses data while two hosts die or restart, each match whose primary cannot restore its record needs that option.

That value was removed again: `--if-uncertain continue` with the names of the `(connected)` matches does the same.

**What remains.** A host that joined after all survivors had lost etcd is unknown to them, and is not counted. Take members on A and B. In one execution B dies together with etcd. In the other A and all other hosts are cut off,
B goes on with a host N that has just joined, and then B, N and etcd die. Each survivor and the restored etcd have the same state in both, so a default that continues the first continues the second.

| Rule that would close it | Why it is not built |
|---|---|
| A match is uncertain if any of its members has not reported | That is every match for which `accept-records` exists. The operator would always add `continue`, at the same risk |
| A host takes members only once two earlier hosts have listed it | With one dead host, a survivor then knows N. It needs that evidence in placement, and an exception for a new fleet. This is the one to try |

`a_member_that_was_replaced_by_one_on_an_unknown_host_does_not_continue` shows it, and is expected to fail.

**Tests.** `beside_two_dead_hosts_a_match_continues_only_by_the_choice_of_an_operator`, `beside_one_dead_host_a_match_is_uncertain_if_another_host_has_restarted`.
