# What follows a failure verdict

## Problem

A failover may take 15 ms after detection. On separate VMs it took about 50 ms at the median and 109 ms at p99, in a chain of three exchanges: the
spare confirmed the seal, the arbiter stored the claim, and the new backup verified the first update.

Unless stated, figures are from `bench failover --concentrate --hosts 9 --matches 120 --memory 1 --players 4 --input-rate 120`, one run of two or three failures
on four cores of a busy 32-core VM. Its shared disk took 4 ms for an fsync. **They are provisional:** equal runs differed by a factor of two.

## The trace

Temporary log lines gave these times in ms for one host and its 15 claims, with etcd. The first row is the calmest of three failures, the second the slowest.

| From the verdict to the last confirmation | To the request | etcd | To the last output |
|---|---|---|---|
| 2 to 5 | 0.2 to 2.5 | 11 to 20 | 2 to 8 |
| 3 to 14 | 0.2 to 8 | 26 to 60 | 3 to 19 |

I had suspected the hand-offs between threads. They took under 1 ms whenever a core was free, so the arbiter client got no thread of its own. A claim that missed
its host's request cost more: it waited for that request, for a collection delay of 15 ms and for its own request, 55 ms in all.

**Detection does not exceed the timeout.** The report counts from the last message of the lost member, which is half a tick before the failure on average. The last
heartbeat is 5 ms before it, is read 2.5 ms late, and the verdict waited for the next probe. That gives 16 + 50 - 5 + 2.5 + 1.25 = 65 ms. The p99 of 100 ms is the
timeout itself, which noise had doubled.

## The floor

The freeze cannot be below the time since the last tick, the timeout and one commit of the arbiter. An etcd commit in a burst takes about four fsyncs, because the
loops of the leader and the follower each finish their current one first. On one machine the CPU is a second floor. In a profile of the burst, a match cost 0.84 ms in
its processes, nearly all for the ticks that it had missed, and 0.82 ms in shards, with no function above 10% of that.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| The named spare runs the held records and the overdue tick during the claim, and renews its lease | `a4f0d5f` | From the won claim to the first output of a primary that lost its backup: 17 and 48 ms (p50, p99) before, 0 and 4 after. The claim itself grew from 24 to 35 ms in that run, since the steps compete with etcd for the four cores |
| The winner sends its first append before its report | `a4f0d5f` | One read of the record less for each takeover. The report of a later epoch had made the spare read it, and was then dropped |
| The built-in arbiter does not sync a claim | `482d17b` | One or two fsyncs. Not measured alone |
| The verdict has its own deadline | `f040569` | 1.25 ms on average, computed |
| A late claim leaves in a second request | `9f34133` | See [arbiter-claims.md](arbiter-claims.md#claims-that-miss-their-batch) |
| The spare is pinned at the suspicion | `b55ed24` | From the verdict to the claim: 1.9 and 10 ms before, 0 and 0 after. The simulator shows no dependence on the round trip to the spare |

On those four cores the sum hardly moved: what follows detection had a median of 34 to 37 ms with etcd before, and 32 ms after. They are saturated throughout the burst, so the order of the work matters little.

**The price of running ahead.** A spare that has run a claimant's own records is of no use to the other member. If the claimant dies or loses the arbiter in the
milliseconds before its claim is stored, the other needs a whole copy, where it needed none. If both have pinned the spare, it runs nothing ahead.

**The price of the early pin.** It needs a release, and a reminder in case that is lost. The same release ends the `Busy` that a member drew for 300 ms when it
replaced its own failed candidate. The model check found my first version of the rule too weak: a backup can grant a further lease after the confirmation, so the spare
must confirm again. The code already compared the leases at the time of the claim. The model has twice the states now.

The simulator found two mistakes. A backup that had yielded to its primary claimed with a confirmation from before the primary's win, and its overdue tick then forked its
log. And a sealed primary sent a signal to the spare before running it, which a backup never gets that early.

## Not built

**The spare as the arbiter.** It already serves one member exclusively, so its answer could decide the epoch in one round trip, and etcd would leave the freeze. But a member that
reaches neither the other nor the spare could then never know whether those two have sent output. The death of a member and the spare would lose a match whose other member lives, against P5.

**A claim at the suspicion** is the same as a shorter timeout, unless it can be undone, which has the same flaw.

**Fresher evidence of the arbiter.** A false verdict in the first 500 ms of an etcd outage still freezes a healthy match until etcd returns. A sent claim may be stored at any later time, so
no timeout can undo the seal. A read at the suspicion would shrink the window to 20 ms, if the seal waited for its answer. In a rack failure the hosts with a raised timeout would send
that read into the claims of the others, and wait for the queue twice. That costs every large failure, to protect about one match a host on noisy VMs in a rare outage.

## Starts that failed in the fleet

All 127 of the 6,000 had their primary on one VM, from which the hypervisor stole 33 to 42% of the CPU. Its first copy took 5.2 s at the median, against 0.8 s on the others, and the
matches that I traced were protected after 5 to 7 s. The start then waited for the spare. I infer that its copy stayed in the queue of that host, which the logs did not show. A start now returns if
the copy has not begun after 10 s (`d81b858`). Placement gave that host as many starts as any other; I did not check whether its later use of CPU would avoid that.
