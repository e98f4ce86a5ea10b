# Fault campaigns on real processes

What the runs found that the simulator could not, because it models transfers, disks and the operator.

| Run | Finding | Cause and fix |
|---|---|---|
| 49 faults on separate machines, `0e13272` | P5 violated three times, up to 8.1 s. The one-hour soak of the same commit had one such freeze, of 8.2 s | The target confirmed a seed before its shard had the replica. The first log datagram drew `Gone`, and the seeder sent a whole snapshot to another host. I first suspected the restaging rate. The logs had "the transfer failed" with no transfer error. Fixed in `fd1192d` |
| `full-disk`, seed 16 | A start failed with `I/O error` | A failed write to the content cache was logged as the result of the program's `open`. A running match would have seen EIO for a map. Host faults are now separate from path errors: a start moves on, and a primary hands over |
| `etcd-outage-takeover` for 60 s, seed 117 | Three joining players gave up | The join timeout was 30 s. Lengthening it would delay the error for a wrong token, so agents now tell a client that the arbiter is down, and it keeps waiting. The same seed then passed |
| Audit | A match that was recorded as lost played on when its two removed hosts returned | Members that hear each other never read the arbiter. An agent that finds its registration gone now makes them read it |
| The fault runner on another machine | No host reached etcd | New namespaces inherit `arp_ignore` |

On the separate machines, six 2-core hosts carried 40 `skewed` matches, and a fault came every 8 s on average: power loss of a
host or an etcd member, isolation, a one-way partition, or a pause of 2 s. Those hosts were short of CPU (22 ticks a second in the
slowest match), and their links carried about 45 MiB/s. A 256 MiB match without a spare cannot keep P5 there.

On two cores, `promises_hold_under_seeded_faults_and_nothing_leaks` violated P5 after a double death. It passes there since `a900473`,
unchanged and with a thin margin; see `failover-cpu.md`.

## Restaging could not keep up with a fault every 8 s

The same 38 faults (one seed) on six 2-core hosts with 40 `skewed` matches. Partitions were not exempted from P5.

| Commit | Change | P5 violations | Longest gap | Matches without a spare |
|---|---|---|---|---|
| `a470ec1` | Staging paced by CPU delay | 8 | 5.2 s, after a power loss | Not sampled |
| `c7a61f1` | A dead seeder no longer slows staging | 1 | 3.0 s | 30 to 40 most of the time |
| `e9f7b93` | Time on the link counts as the pause | 2 | 3.1 s | The same |

After a single pause, the release `8a4e533` restaged in 3 to 4 s, as did the new code without the pacer, and `e9f7b93` in 6 s (two pauses each).
So the pacer cost something, but the logs showed a larger cause. Placement avoids hosts that have just failed, so the primaries gathered on one
or two hosts, whose links then carried all restaging: 1.1 GiB at 45 MB/s. And two thirds of the faults were pauses or partitions, after which the
host still had the pages. `f66fa47` uses them. I did not run the 38 faults on the release, so I cannot say that it would have passed them.

The same 38 faults then passed on `4d6e12a`, with a longest gap of 0.9 s, and as the first of 103 on `d1993be`, with 2.0 s over all of them.

## "The match no longer has this session"

Of 920 faults on `5cb859f` (`bench faults --faults 115`, seeds 316 to 319 and 3104 to 3107), seeds 3104 and 3107 each disconnected one
player with that reason. Both came within 25 ms of a takeover from a primary that was still alive, so probably a `player-partition`,
and both in a match that has the impaired players and the slow reader. About 780 faults on earlier commits had none.

`bench faults --kinds player-partition --faults 22 --matches 16` reproduced it in one of five seeds (seed 2), and that player was the
slow reader. Its session was ended rightly, the partition dropped the close packet, and only the old primary knew the reason. The
simulator had missed it because no player stopped reading, and its checker accepted any reason for a player that was leaving.

Fixed in `f313b3b`. The primary logs `SessionEnd` with the reason before each `Leave`, and the last 1,024 ended sessions are replicated
state. `Leave` stays the event of the match process, so the virtual kernel is unchanged and has no second path for old recordings.
A bound of 4,096 came first; it would have grown each replica of a match with churn by 320 KiB over its first hours.

The same gap let a successor admit an ended session again. A captured join could not do that, since its cookie names the epoch, but a
client that had never received its acceptance could. `a_successor_does_not_admit_an_ended_session_again` covers it.

The players of the first two cases were never identified, so I looked for a way in which a live session could get that reason:

| Candidate | Why not |
|---|---|
| A reply from the new backup, a candidate or a spare | Only a primary answers a join or a query, and a spare has no sessions |
| A reply from the old primary | It ignores a packet of a later epoch, and has every join that was committed up to its own |
| A join around the seal | A client sends queries only after a data packet. That follows the commit of its join, which every later member holds |
| The 25 ms | A client queries after 1 s and 2 s of silence, and such takeovers came at 2.0 to 2.1 s. So the first query that a successor could answer came right after its start |

The simulator now has a player that stops reading, in 1 of 24 seeds, and compares the reason in every close packet with the log of
both members. With a successor that forgets the ended sessions, as before, 179 of 20,000 seeds fail that check. With the fix none do.
Five runs of the reproduction command (seeds 2 and 3104 twice, and 3107) had no violation, which at the old rate is weak evidence by itself.

## The spare that replays the log

1,104 faults ran on one shared machine of 32 cores, whose load average was 50 to 100, so all times are provisional. Each run was
`bench faults --fault-duration 3` with 8 `skewed` matches, unless the table says otherwise. All but seeds 5, 21, 22 and 53 had `--no-bad-players`.

| Code | Seeds | Faults | Kinds and options |
|---|---|---|---|
| `7c031f5` | 1 to 4; 5 | 25 each; 6 | All but `cpu-saturation`, seed 4 with `--spare pages`; only `corrupt-spare`, with 6 matches |
| `34ef154` with the changes of `10edc3f` and `84c9651` | 11 to 15, 21 to 24 | 50 each | All but `cpu-saturation`, with both spare modes from here on |
| `cbc8865` with the changes up to `dea9cfb` | 31 to 34 | 52 each | The same |
| The same | 35 | 48 | Six kinds, with `cpu-saturation` and `stalled-target`; 6 `small` matches on 4 cores |
| The same | 41, 42 | 68 each | 17 kinds; 12 `small` matches, `--failure-timeout 0.04` |
| `d72b139` | 51 to 53 | 52 each | All but `cpu-saturation`; 8 hosts in 4 racks |

No run had a violation, a lost match or a leak. Seeds 1, 2, 3 and 5 failed on drift after `corrupt-spare`; see `corrupt-spare.md`. Each run had
at most 3 reconfigurations without a fault. Outside the runs with bad players, the freezes above 300 ms had these causes:

| Freeze | Cause | Action |
|---|---|---|
| 2.9 s, seed 15 | A rebalancing move sealed 116 ms into an etcd outage, on an answer from before it. The healthy match froze until etcd returned | Fixed in `dea9cfb`: a match that still plays reads the record just before its seal. A false verdict in the first 500 ms of an outage can still freeze a match |
| 0.4 to 1.5 s after `stale-spare` | The backup waited 350 ms for a replaying spare that the primary was already replacing, and then sent a snapshot | Fixed in `dea9cfb`: the primary names the host of the replacement. The snapshot remains |
| 0.3 to 1.7 s after `dead-spare`, a second death or drift | A whole snapshot of 32 to 256 MiB | None; the match has no spare |
| 0.4 to 1.0 s after `stalled-transfers`, with `--spare pages` | The stall timeout of 350 ms, then a whole snapshot to another host. `small` matches stay below 490 ms, and those of 32 MiB miss 500 ms | None. A shorter timeout for the handshake might save 200 ms, but a busy host would then lose its staged pages. I did not try it |
| 0.38 to 0.45 s after `replica-stop` | The stall timeout | None; within 500 ms |
| 0.38 and 0.47 s in a pause storm | The spare's host had returned 315 and 72 ms earlier, and was still replaying 2 s of the heaviest match | None |
| About 2 s after `player-partition`; the outage after `etcd-outage-takeover` | As designed | None |
| Up to 0.7 s once, seed 3 | Not found. Two hosts got false verdicts in that second, and the bots ran up to 118 ms late, so probably the machine stalled | None |

`storm --hosts 8 --matches 96 --profile small --shards 1 --duration 75 --rest 60 --control-duration 0` once had a freeze of 1,617 ms with page staging.
Its longest freeze is now 112 ms with seed 1 and 101 ms with seed 2.

`refuses_signals_beyond_the_limit_but_not_a_retry_or_a_stop` failed under load because a signal that a step had just delivered was in both the queue
and the history, and counted twice. I found that by reading, and a unit test now covers it (`10edc3f`).

### Two mechanisms separate members that share a rack

Both stay, since each covers a case that the other does not. The primary acts at once, for all its matches and also for pinned ones, but only if its spare is
in another rack. The rebalancer makes one move at a time and skips pinned matches, but it can copy a match whose three replicas share a rack.
