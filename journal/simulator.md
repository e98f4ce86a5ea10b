# The simulator: design, what it found, and what it could not see at first

## Problem

The replica had been written in one piece and had almost no tests. A million seeds have to pass on a shared
machine, so one seed may cost 15 ms of CPU at most.

## Choices

| Question | Options | Choice |
|---|---|---|
| Time | Fixed 1 ms steps, as in the session tests; an event queue | Events. A replica advances only after an input or at the deadline that it returned, so a missing wake-up shows |
| Heartbeats | One event each, and a poll every 5 ms as in the agent; a list per host | A list, read with its arrival times at the detector's own deadlines. Only a probe schedules a poll. The first option was not built |
| P1 | Compare digests that the replicas report; decrypt each packet | Decrypt, and compare its bytes with the streams that the processes of both recorded members have produced. A digest would trust the code under test |
| P4 | Order of sends; overlap of leases | Both. Leases are read from the acknowledgements on the wire and converted to true time, so an overlap is found even if the stale primary has nothing to send |
| End of a run | A fixed time; until recovered | Until recovered, plus 0.9 s. The mean is 4.3 s, and rare seeds get the 70 s that they need |
| Defects for the checkers | Switches in the core; tampering by the environment | The environment, so the core has no test-only code. The core was mutated once, below |

The first version took 2.9 ms a seed, so nothing was optimised.

## Bugs

Seeds belong to the commit named, since every change of the generator changes all scenarios. Each but the last has a
test in `tests/simulation/scenarios.rs`, which was seen to fail with the fix disabled.

| Commit, seed | Check | Cause | Fix |
|---|---|---|---|
| b09fb02, 21432 | P1: console output forked | A candidate took its leader's committed step on trust. One that had drifted wrote its own console bytes to the disk as the committed ones, where a later seeding would have kept them | A leader reports to a follower only the committed steps that it has verified on that follower |
| dc22775, 1092 | P5 | The process of a primary stopped while it copied out a snapshot. No record follows a snapshot, so the backup had no lag to see, and the match froze for as long as the process | A snapshot that takes 1.2 s counts as a stall, and the other member competes |
| b09fb02, 47784 | P5 | The tolerance for a stalled primary includes the backup's time for the step, measured until its acknowledgement arrived. A partition of n seconds so delayed detection by another n | The time runs until the backup was last heard to be running |
| b09fb02, 311 | 23,865 events in 50 ms | The follower dropped fragments beyond a gap. On a path that reorders it kept a few of each window, and every acknowledgement rewound the whole window | It keeps up to 256 early fragments, and the leader rewinds at most once a round trip |
| dc22775, 251 | A reconfiguration without a fault | A preemption in epoch 0 was ignored even if it followed the snapshot. It then raised a false drift alert | It is remembered in every epoch |
| 258360d, 452450 | A leaked replica | A member stopped reading the record once it had sealed. When its candidate had failed and it had missed its dismissal, it retried its seeding every 50 ms for as long as the hosts refused it | It reads the record throughout a reconfiguration |
| 258360d, 212735, 267958 and 471360 | P5 at a player | After three failovers in a row, every host in the client's route was dead. From 2 s of silence on it asked one agent every 400 ms, and half of those were dead too | It starts at 1.5 s, and asks two at a time |
| 258360d, 212063 | P5 | Log bytes that a host received for its stopped process counted as progress, which added 330 ms to the timeout. A stopped spare took another 1.5 s | Only steps, the end of a content fetch and the transfer of a backlog count. The end of a fetch had not counted at all, which was found by reading and has no test |
| b7a55d3, 989769 | P5 | The fix for 47784 was incomplete: a backup that got the record only after the partition was then heard to be running, and the whole partition counted again. It was the one failure of 1,000,000 seeds | The time starts when the backup holds the records and their content |
| dc22775, 17383 | P5 | After 3 s of heavy loss, the TCP link of a seeding waited 3 s more in its backoff. This was found in the model of TCP, not on a real link | Links set `TCP_RTO_MAX_MS` to 1 s, the least that the kernel accepts. For older kernels see [K21](bugs/K21-backoff-of-a-link.md) |

None of them lost a match or showed a player a wrong update. The first 2,000 seeds found two; the three bugs of
258360d appeared in five of about 500,000 seeds, after 50,000 had been clean. The entry
`replication-protocol.md` guessed that plain go-back-N was enough; that holds only for ticks of a few fragments.

## Errors of the simulator

| Commit, seed | Error | Change |
|---|---|---|
| dc22775, 347 | A pause reordered a migration request and its withdrawal | Both read the current wish |
| dcc4162, 6219 | A drift reached the output after the run had counted as settled | A `Drift` claim is justified if the processes really differ |
| dcc4162, 6718 | P5 was demanded when a live primary had drifted and the only other host was cordoned | While the primary runs, it is the member that needs a host with room |
| dbfce3c, 93268 | A match counted as lost while a claim was pending. The claim landed, and the candidate saved the match | No claim may be pending |
| Between 042907f and 87b7fbb | Delays of two rules added up, beyond the time at which faults counted as over | The larger one applies |
| 258360d, 152808 | A backup stopped during a tick of 1.4 s was replaced after 2.6 s more, as designed, and the 3 s counted from the end of the tick | They count from twice its length |

The third and the last make the check of P5 accept more than before. Neither case is a crash of a primary.

**Independent check of those two.** The third is as strict as P5: once the primary is dead, the survivor is the backup, as before.
The last was not. Its doubled allowance also applied after a crash of the primary, and to every other match of the scenario. It is now
kept for each match, and ends when the primary's process or agent dies. Of seeds 140,000 to 179,999, none then failed P5.
Seed 159107 showed a needless takeover 1 s after a long pause: the first player to hear the primary again caused a count of the reports,
which extended the stale ones by their whole lifetime. The verdict now expires with the latest report.

**Independent check of the stalled snapshot.** The 1.2 s now count from the latest chunk that was sent, and a stall only lets the other
member compete. A 3 GiB match on four local hosts took 11.9 s for its first snapshot, and kept its primary through a migration of its
backup that took 9.7 s (one run). Two phases report no progress: the comparison of pages before the first chunk, and the transfer of new
files and console output. If one of them takes 1.2 s while the other member lives, that member may win the epoch. No state is lost.

## Mutations of the core

A clean run proves little unless the same seeds fail on a broken core. Sixteen rules were disabled one at a time by a
temporary switch, for 4,000 seeds each, on 042907f.

| Mutation | Failing seeds | After aimed faults |
|---|---|---|
| Commit without the backup | 3,918 | |
| Send after the lease has expired | 2,155 | |
| Ignore unequal digests | 925 | |
| A candidate does not adopt its epoch | 380 | |
| Record a loss on a timeout | 77 | |
| Send after returning the lease | 59 | |
| A candidate discards itself on a timeout | 32 | |
| Claim before the candidate confirms the sealed step | 13 | |
| A backup seals at the committed step | 13 | |
| Do not wait out the last grant | 4 | 129 |
| A primary commits after sealing | 3 | |
| A grant is 10% shorter than its lease | 3 | |
| Forget a claim after its timeout | 0 | 11 |
| Return a lease before the inherited one has expired | 0 | 7 |
| Claim before the candidate has granted the inherited lease | 0 | 0 |
| A sealed backup still answers appends | 0 | not run |

Independent faults almost never produce two takeovers within one lease, or a late claim together with a reason to
abandon its candidate. So two in ten bursts now start from such a pattern. The last two mutations are masked by other
code: every append asks for the inherited lease, and a sealed backup runs no further record and still records its grant.
The model check covers both rules.

## The fleet

The first runs of 400 hosts never finished: 7,067 of 7,088 players never joined. With a warm-up of 1 s in place of 6 s
they did. All simulated hosts had started at the same instant, so all listed the hosts at 10 s, which is 1.3 s of work
for the modelled etcd; and the model queued every repeated locate request, which the agent merges. With both changed the
runs finish. The likely mechanism, which was not confirmed, is that once the queue exceeds the 2 s timeout, no client gets
a latency sample, each sends its batch nine times, and the queue never drains. `arbiter-client.md` saw timeouts of that
kind on a real etcd that was short of CPU, so a whole fleet that starts at once deserves a test on real machines.

The p99 at 1,000 hosts was 873 ms before those changes and 1,281 ms after, so that figure is sensitive to the phase of the
other load on the arbiter. The figures in `docs/simulator.md` are from the code of b7a55d3.

Refreshing the spares of 150 `full` matches is 2 MiB every 3 to 4 s each, or about 86 MiB/s a host. That nearly fills a
link of 100 MiB/s before any failure.

## The replaying spare, gateways and aborts

The generator now has gateways, their crashes and pauses, and aborts, and the arbiter's client has a queue each for claims, reads and advisory calls.

| Commit, seed | Check | Cause | Fix |
|---|---|---|---|
| 34ef154, 219735 (1 of 250,000) | P5 | A sealed backup gave up a stalled candidate, and its transfer to that host failed. The second failure made it forget the replica, so the host offered the same one again, and a slow tick made the second wait 3 s long | The leader remembers the replica that it is replacing |
| d72b139, 46245 and 57795 | P5 at a gateway | Its token listed only the three hosts of the route, and all three crashed | It lists eight agents, as that of a player does |
| 09c07e1, 226503 | A reconfiguration without a fault | The backup reported a preemption before the primary had run that step. A spare from the step before then counted as a fresh snapshot, and failed after the seal | The snapshot must include the submitted step |

Each has a named scenario that fails without its fix. The third also shows a cost that remains: a host refuses to replace a candidate for 300 ms, even when the
request comes from the only member that has sealed.

Ten of the first 12,000 seeds with aborts failed the rule that both members hold all console output. A backup writes all that it has run once an abort is stored, on purpose, and
nothing can be rolled back then. The rule now has that one exception; the check for forks still applies. The first form of the exception counted those bytes as released, so a late write of committed
output by the spare failed the rule (seed 91659 of b181a28, one of 150,000).

The first scenario for a backup that does not know of its claim passed with the rule removed from `check_replicas`. A partition stops the transfer as well as the
messages, so the backup always learned first. `Fault::DropMessages` and a check of each refusal now make it fail.

## The fleet with pauses and stalls

I expected the 50 ms timeout to cause storms, in which the repairs of one false verdict cause the next. There were none, but the model has no CPU limit, which is the likeliest
way for a real one to spread. The stalls themselves are expensive: under the worst measured noise they replace as many members in 5 s as the loss of a rack does. A timeout of 70 ms cut that from 4,307 to
2,461 in a minute of 40 hosts. Two of 53,000 replacements among 1,000 hosts were of members whose host had not stalled in the preceding second; I did not trace them.

With one shard, 1,000 hosts still had 26 frozen matches 5.5 s after the loss. To see why, I ran 48 hosts with twenty times the service times. The members had sealed and claimed, and the queue of the arbiter grew from 2 s to
over 20 s, since every call timed out and was repeated. Resending after 500 ms instead of 100 ms did not stop it. The model executes expired requests, and has no delay under overload, so this is a warning
about capacity, and no measurement of the real client.

The test of ten hosts first demanded a median freeze of 200 ms, which was a guess, and measured about 210 ms. With a stall every 2 s the timeout adapts to 100 ms, and a silence in a second rack adds 100 ms. Its bound of 260 ms is that sum, a tick and a claim.

## A million seeds with the replaying spare

At `c9a6ae2`, two of 1,000,000 seeds failed. Seed 91659 was the checker's error about an aborted backup's console, already fixed in `976251b`.
In seed 959890 a backup fetched a file over a stalled connection, and P5 failed. I saw a progress deadline of 250 ms in the agent, and gave it to the
model, which had waited for the 20 s of a link (`98c0424`). **That was wrong, and hid a real fault.** The agent counted every wait for the network as progress,
so its deadline covered only the disk. The audit found the same fault on a real cluster, as a freeze of 3.41 s in 4 of 15 runs of
`fail_members_with_spares_that_lack_files`, and rejected my change. The agent now counts only data that moves, which makes the model true.

## A million seeds after the pin at suspicion

Runs of 20,000 to 50,000 seeds had passed after each change. A million on `ed7e624` had 24 failures.

| Seeds | Cause | Action |
|---|---|---|
| 178486, 267397, 942436: P5 | The spare served only a dead claimant and ignored the survivor, whose deadline came from a stale "fetching content" or from its own long step | A spare that answers nothing for 350 ms has stalled (`92281b8`) |
| 19 seeds: `NoLeak` | A pinned spare lost its process, and so could not remind its leader to release it | It sends `Gone`, which draws a release (`92281b8`) |
| 132919: P5 | The primary hangs for 3 s within a step, and its new backup hangs too. The backup is allowed as long for that step | Not fixed |
| 988788: `NoDisconnection` | A gateway that paused for 3.8 s among five reconfigurations lost its session | Not traced |
