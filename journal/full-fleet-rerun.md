# The full fleet after the fixes of its long gaps

## The questions

1. **On 40 hosts:** do the rules for late followers, the permits for hand-overs and the changes of roles lengthen any gap on busy VMs? The simulator has no shared cores, and local agents have no network between them.
2. **On 400 hosts:** does P5 hold now, and do the hosts stay balanced? The floods of [OL2](bugs/OL2-hand-overs-flood-one-host.md) and the gaps of [OL1](bugs/OL1-late-members.md) showed only at that size. And when does a restore of 60,000 records end?

## 40 hosts

Both builds ran once on the same VMs, with 6,000 matches and narrow paths. P1 to P5 held in both. **The difference is within the noise.**

| Gap in ms: p50, p99 | No fault | A rack | A rack under pauses | Start: p99 in s |
|---|---|---|---|---|
| `93c1c224` | 151, 402 | 189, 398 | 187, 518 | 11.3 |
| With those rules | 139, 353 | 153, 513 | 177, 392 | 6.5 |

## 400 hosts

The release build of `2831855c` ran once, with the sizes, the load, the steps and the seed of [the previous run](full-fleet.md#the-large-run), and the default `system_paths`. It cost 530 core-hours.
**The VMs were other ones,** and quieter: the control had a p99 of 99 ms against 136, and the hosts were 29% idle against 23 to 25%. So no gain below is proven to be the code's.

| Gap of a takeover: p50, p99 in ms | Previous run | This run | Detection, claim, seal: p50 | The same at p99 | Hosts: half, 90% |
|---|---|---|---|---|---|
| A host | 174, 252 | 167, 264 | 75, 56, 23 | 106, 113, 102 | 192, 245 |
| A rack | 250, 859 | 193, 561 | 68, 70, 26 | 146, 122, 295 | 215, 512 |
| With an etcd leader | 193, 498 | 184, 468 | 67, 53, 30 | 127, 197, 152 | 235, 358 |
| Under pauses | 195, 506 | 189, 367 | 66, 59, 38 | 130, 121, 190 | 225, 330 |
| A second rack 15 s later | 222, 541 | 221, 487 | 78, 63, 47 | 189, 167, 197 | 254, 414 |
| A zone | 561, 1,511 | 488, 1,366 | 82, 131, 166 | 290, 546, 780 | 931, 1,377 |

This run includes the matches of all load machines. Healthy hosts again had silences of 160 ms and none of 320, so the floor stays 206 ms. **A rack's p99 is 1.8 to 2.7 times that, and T4 is missed.**
During the first rack's takeovers the hosts spent 17% of their cores in shards, 4% in the rest of the agent, 22% in match processes and the kernel, and 26% in the tunnel. 4% was stolen, and 26% idle.
The last tenth of the hosts had 14 takeovers against 8, and a seal of 181 ms against 56.

| | Previous run | This run |
|---|---|---|
| Primaries of a host at 65 s: 5%, median, 95%, maximum | 4, 173, 230, 302 | 22, 174, 215, 262 |
| Members of a host then: 95%, maximum | 760, 919 | 713, 780 |
| Primaries at 290 s, after the zone has returned | 5, 112, 397, 519 | 4, 126, 370, 473 |
| All 60,000 starts; p99 of one, in s | 85; 11.0 | 104; 6.5 |

So the hosts are still far from balanced. The later figures mostly show hosts that have just restarted empty. The starts take longer since they compare all system files again ([CR16](bugs/CR16-each-start-reads-all-system-files.md)).

## The promises

P1 to P3 held in 6,338 match-hours, nothing drifted, and the last listing had all 60,000 matches with four members.

**P5 still broke,** in 542 gaps of over 3 s and 10 disconnections.

| Gaps | When | What is known |
|---|---|---|
| 69, of 3.1 to 4.2 s; the previous run had 102 of up to 9.2 s | All began at 323.0 s, and ended by 327.1 s | The added shards returned from their restore at about 323 s. One host paused from 323 to 325 s, and another from 325 to 327 s. That fits what remains of OL2. I did not check their members |
| 9, of 3.1 to 3.6 s | All began with the zone's loss | A further host paused from 225 to 227 s. That fits matches whose other survivor was there, and whose takeover then took over 1 s. Not traced |
| 1 of 3.8 s | 13 s after the zone's loss, under pauses | Not traced |
| 463, and the disconnections | On four load machines, while their own probes timed out | Their networks. One of them failed before the first fault |

**The checker flagged P4 464 times:** an earlier epoch delivered updates for over 1 s after its successor had. The previous run of this size had none, and the one of `303c32bb` had 7.
All flags are in `skewed` matches on three of those four load machines, 460 of them on one. The five that the logs print, of 1.00 to 1.04 s, lie in seconds in which probes of that machine timed out.
No player got an older epoch after a newer one, a gap or a fork. I infer packets that were queued for that machine. **That is not proven,** since the checker knows only when an update arrived, and not when it was sent.

**The restore.** The added shards were away for about 3 s. Two members of shard 0 answered again 15 and 17 s after the stop, and the third after 32 s. The recovery of all shards ended 41 s after the stop, and the first listing, which took 6.7 s, succeeded after 48 s.
Starts, stops and removals waited for up to 54 s meanwhile, and none failed. The load machines could not collect the reports of all agents within their timeout.
