# Hosts that pause all the time

## Problem

Forty hosts under constant pauses had a p99 of 1.7 s for the matches that a pause hit ([fleet-with-replay.md](fleet-with-replay.md)). I had blamed the false verdicts.
That was wrong: they were a tenth of all reconfigurations. I found the causes by logging the life of each spare at debug level, on a smaller fleet: 16 VMs of 4 cores,
800 matches of 32 MiB with one player each, a pause of 2 s every 2 s, and one host death. Each run had new VMs, so only large differences count.

## What the logs showed, and what changed

| Finding | Change | Before | After |
|---|---|---|---|
| A failover that needed a spare on the host which had just returned waited for all 150 spares of that host, since they caught up at once | One backlog for each core at a time; a spare that a failover waits for needs no permit (`replica/backlog.rs`) | Output resumed 406 ms after the return at the median, and 594 ms at p90 | 155 and 302 ms |
| Each pause started copies for all its matches. Few finished, and those emptied the paused host | Wait for the longest recent pause, but not if a rack has failed (`detector/pause_history.rs`) | 3,726 whole copies requested in 48 s | 348 |
| A transfer to a member that had not retired yet counted as a failure, and two excluded the host just before its offer arrived | Such a host gets 350 ms for its offer | 284 offers refused | 18 |
| An incremental copy waited behind three whole ones | It has slots of its own | Not measured by itself | |

These four are one commit. Together they cut the p90 of a failover without pages from 385 to 235 ms, and its p99 from 600 to 430 ms.

**The p99 of all matches did not move** (872, then 886 and 1,069 ms). Three to four percent of the failovers still sent 32 MiB, which takes 0.9 s on those tunnels. Nearly all came in the 6 s after the death,
when two hosts were absent together. Among 16 hosts that leaves every seventh affected match without a spare, and among 400 every 200th. No policy removes that case; a second spare would.

The wait has a price. After a true death of one host it delays the new spares by up to 5 s, and on fast links a copy would have protected the second half of a pause. A fixed delay of 3 s
would also have made a second death slower in a fleet that never pauses.

The simulated fleet of ten full hosts on 10 Gbit/s failed its test because of the wait. **I first changed that test** (`d47c5ca`) to ignore matches with a replica on a paused host, which was a mistake. The audit
counted losses whose median freeze exceeded 260 ms: 1 of 24 before, 11 of 30 with the wait, and 4 of 30 with all other changes but without the wait. The test is restored. A host now waits only if a second failure would cost it
at most four whole snapshots, which excludes small cells with many matches. In a large cell the wait stays, because a host that loses its spares in every pause must be refilled by as many copies again.

## A lease that arrives too late

The lease was three mean round trips, and the mean follows a new queue only after several samples. Each grant then arrived expired, and the output waited for one round trip after another.
The lease now also covers twice the latest peak, and twice the time for which an answer has been outstanding, up to 150 ms.

| Simulated queue each way | 15 ms | 20 ms | 25 ms | 30 ms |
|---|---|---|---|---|
| Longest gap before, in ms | 60 to 71 | 136 to 180 | 148 to 188 | 188 to 200 |
| After | 60 to 71 | 88 to 106 | 108 to 123 | 122 to 134 |

## Previews

A server that wakes for inputs has records without output for most of each tick, and the backup used to get them only with the next output. A paused primary then held records that its successor lacked, and needed pages.

| Option | Verdict |
|---|---|
| Copy the changed pages | 2 MiB for `full` and over 100 MiB for `heavy`, for 150 matches into one host. It stays as the fallback |
| The backup runs and acknowledges every record | It multiplies the wake-ups of the backup by nine |
| **The backup only stores them** (`replica/preview.rs`) | One datagram for each input step, and the flush repeats the bytes, so a lost preview delays nothing |
| Undo the extra steps | It needs a snapshot at every flush |

A primary that is cut off, and not paused, still runs ahead, because its ticks must not wait for a stall.

## One observer or two

Most false verdicts in the 40-host logs had one observer: the path of one pair stalled, probably by a retransmission inside its tunnel. Copies were not the cause, since they keep at most 256 KiB in flight.

| Design | When only the path fails | When the host dies |
|---|---|---|
| One observer (until `2f8954a`) | Both members claim. If the backup wins, players change their address and the old primary needs pages: 4 MiB in the simulator | No delay |
| Two, and no verdict while the spare hears the host | The match stays frozen for as long as the path does, which is 200 ms or more for a retransmission. Not built | The verdict needs the answer of the spare |
| **Two, and the spare only picks the winner** | The primary wins in all simulated schedules, and no page is sent | No delay, unless the primary had suspected the backup just before; then 25 ms |

## A late shard is not a pause

On 16 VMs of 4 cores with 150 `small` primaries each, I logged why each commit came over 100 ms after the last. A third of them were ticks that started up to 280 ms late. A shard that was 40 ms late
counted as paused, so its primaries waited for their backups, and the next call was late again. They now wait only if the heartbeats had a gap too. Late ticks fell from 2,300 to 750 in 28 s, one run each.
The p99 of the gaps did not improve (307, then 359 ms): those hosts were 80% busy with up to 17% of their time stolen, and the rest of the delay was match processes waiting for a core.
