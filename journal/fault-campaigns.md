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

Open: on two cores, `promises_hold_under_seeded_faults_and_nothing_leaks` violates P5 after a double death; see `freeze.md`.
The test is unchanged.

## Open: "the match no longer has this session"

Of 920 faults on `5cb859f` (`bench faults --faults 115`, seeds 316 to 319 and 3104 to 3107), seeds 3104 and 3107 each disconnected one
player with that reason. Both came within 25 ms of a takeover from a primary that was still alive, so probably a `player-partition`,
and both in a match that has the impaired players and the slow reader. About 780 faults on earlier commits had none.

`bench faults --kinds player-partition --faults 22 --matches 16` reproduced it in one of five seeds (seed 2), and that player was the
slow reader, whose session is meant to end with `TooSlow`. So the session was ended rightly and the reason was lost: `Event::Leave`
carries no reason, and only the primary remembers ended sessions, so a successor answers `UnknownSession`. The players of the first two
cases were not identified. The fix is to log the reason and to make ended sessions part of the replicated state. Recordings of format
version 1 must still open, so that needs a new event variant. The checker is unchanged, and the fix is not written.
