# Recovery on stored facts

The [first design](arbiter-data-loss.md) passed its tests, which started from an empty store. On used stores, independent tests found 20 bugs with three causes: a removal was inferred,
the recovery ended on a timer, and any member that offered a record was trusted.

The model `recovery` in `understudy-sim` has three hosts, three matches of one name and two rollbacks: 701,970 states, with a failing variant for each rule. It was written after the first
version of the code and before its merge, and it covers neither pointers nor acceptance.

## Removals

| Option | Result |
|---|---|
| The identifier in the removal log | The log is in shard 0, so it does not roll back with the record, and it drops entries after half an hour |
| Tombstones under etcd leases | An election renews each lease, and one expiry would delete thousands of keys at once |
| **A key for each match, which one agent sweeps** | Chosen. The 256 buckets keep each range short, since etcd 3.4 walks its index to the end of a range |

One use of the fences remains: a host that has seen the record in the present content takes a later delete of the name for its removal. Without it, a member that was paused beyond the life
of the tombstone, or whose match an agent of 0.2.0 has removed, would declare a data loss and bring the match back. It is wrong only inside a rollback that nobody has detected, and only
once the store has passed the lost revision again. A saved record has its revision for the same purpose, so the disks now detect a rollback after a restart of all agents. A record that 0.2.0 has saved has
no revision, and is judged once by the old rule.

Saving the witness on disk was the other way to detect that rollback. It would also have needed the revision, to tell a removal by an old agent from a loss.

## The end of a recovery

Each match has copies on two hosts, and the smallest match is unknown, since it may be a lost one. So one host may be missing, and no more.

| Question | Options | Choice |
|---|---|---|
| Which hosts count | Their records are lost too. Writing them again from memory could name an earlier agent, and make a running one count as replaced | A roster of names, to which each agent adds the hosts that it knows |
| Two dead hosts | A timeout would only make AL2 rarer | The operator removes them, or runs `accept-records`, whose precondition was this declaration already |
| The 10 s | With all reports the marker could come sooner | They stay as the least duration, on a monotonic clock. Agents of 0.2.0 write no report, and gateways and pools return on timers |
| Tokens, pools and hosts | Every agent has all of them | They wait only for the 10 s, so a matchmaker still gets connect tokens for running matches |
| A read that overlaps the marker | A check after the read would pass, although the read came too early | The client notes when it learned of the marker, and a read must begin after that |

[Smaller restores](arbiter-requests.md#the-restore) are measured, and one of 60,000 running and 119,000 ended matches on four shards is extrapolated from them.

## Acceptance

A majority of the offered members proves nothing, since a primary can replace all followers within its epoch. But each later record has two members, and each saves it. With at most one
unreported host, the latest offer is therefore the latest record, up to the 0.5 s of a save and an emptied disk. With more, no rule can be certain. Keeping every such match for the operator would
stop all matches of a failed rack. So a member is trusted if its host had answers until the shard failed: a replaced member reads its record once it stops hearing the others. That was no proof, and [is now a choice of the operator](bugs/RE4-acceptance-without-proof.md).
The answers are [ordered without wall clocks](bugs/DR3-acceptance-compares-wall-clocks.md).

## AL1

The same count gives a rule for a claim after an outage: wait while two hosts of the cell have not written their witness since. It is sound, because a later record has two hosts, and it keeps one crash
automatic. Nothing weaker is: with one member and any other host silent, that member may have replaced the rest. But a cell with one old dead host would lose every failover after an outage of 5 s,
and any other would wait for witnesses that are written every 1 to 10 s. This is reasoned, and neither modelled nor built. [It is not sound either](bugs/AL1-second-history.md#why-no-rule-prevents-the-split), since hosts can join.
