# WV4: a damaged primary wins after a pause of the host of its backup

**Found by** an independent test of the drift vote, run by a model. A page of the primary was zeroed, and the host of the backup paused for 5 s. The damage was released 48 s later.

**Cause.** The spare became the backup, and a copy of the primary became the spare. The primary then trimmed its log, and refused the offer of the intact former backup. The copy outvoted the new backup.
A spare that an epoch inherited also counted as a copy from the start of the match, whatever its age.

**Fix.** An inherited spare keeps the step of its snapshot. While every available spare is newer than the last comparison of the members, the primary accepts a returning replica that can follow its log.
It retains that log for up to 15 s after the loss of a member. The rules of [TC1](TC1-timeouts-of-the-drift-vote.md) then keep that replica until an urgent comparison has ended.

**Further causes.** A grid of one fault and one damage, on eight cluster shapes in the simulator, showed these. None appeared with a ready second spare.

| Cause | Fix | Test |
|---|---|---|
| A vote did not wait for a former member | The primary lists its former members, and each counts as an absent spare of its age | `vote_on_memory_waits_for_a_former_member`, `vote_on_output_waits_for_a_former_member` |
| A partitioned former backup sealed although it had been told of a later epoch. Its takeover step forked its log | Such a member seals only after a read of the record | The second of these |
| A draining host ended the former member | It becomes a spare, which the primary dismisses after a comparison | `former_member_on_a_draining_host_votes` |
| It was refused in the rack of a member | It stays until a copy in a third rack is confirmed | `former_member_in_the_rack_of_a_member_votes` |
| The migration that separates the racks replaced the intact backup with a copy, or overwrote a stalled voter | It first compares the members | `migration_after_a_failover_does_not_replace_the_intact_backup_with_a_copy` |
| A drain took the last spare without a comparison | The same | `last_spare_votes_before_it_leaves_a_draining_host` |

**A shorter wait.** The wait for held output had been cut from 2 s to 1.5 s, so that the snapshot of a large match meets P5 after it, and the absences in `vote_on_output_waits_for_a_former_member` with it.
It is now 1.88 s, or 2.28 s while the host of that member is alive, less the estimated time of the snapshot, and at least 1.5 s. The test has its original absences again.
A comparison of 20,000 seeds showed that players then report a new primary whose first output is held, so that a corrupt backup took over. A backup now ignores such reports during a first vote on its output:
`reports_of_players_do_not_let_a_damaged_backup_end_a_vote`.

**Open: held output waits only that long.** A paused member cannot be told from a crashed one. A wait of 15 s would freeze a nondeterministic program for that long after each crash of its primary,
against P5. `vote_on_output_waits_for_a_former_member_that_returns_after_5_s` is expected to fail.

[YS3 and YS4](YS1-YS4-copies-of-a-damaged-primary.md) cover a second failover that makes a copy the backup, and a former primary whose log has forked.

**Cost.** Up to 15 s of log after a failover, within the existing bound on its size, and one pass of digests when the member returns or the last spare is drained.
For 15 s after a crash, in a match without an older spare, a drift in the output freezes it for 1.5 to 2.3 s more, or 1 s on repeats. A drift in memory delays its repair and a migration until those 15 s end.
