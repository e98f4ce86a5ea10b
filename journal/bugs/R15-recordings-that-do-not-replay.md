# R15: recordings that do not replay

**Found by** an independent test of files and recordings, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| The replay of a match that had ended at its memory limit diverged | A CPU timer checks the resident memory, so the replay ended at another step | A marker replaces half of the digest of an aborted step. A replay has a larger memory allowance, and ends at the marker. If that step differs, its output is omitted |
| `--content-dir` with a copy of the content cache lacked small declared files | The cache has them only in packs | The replay reads the packs that the recorded index names |
| A replay on a faster host, which preempted no thread, diverged without a cause | Only the replay's own preemptions were known | Another marker flags a preempted step, and the error names that step |
| After a preemption, `--output-dir` could hold other files than the match had, and the command succeeded | Digests cover outputs only | It writes the files, and fails with that cause |

Making the check deterministic was rejected, since residency differs between replicas.

A preemption by the CPU timer has no position in the log. From machine version 4, a recorded match has none; [native threads](../native-threads.md) gives the options.
A replay of an earlier recording may still diverge after one, and then fails with that cause. The oldest have no marker.

**Tests.** `a_recording_replays_beyond_a_preemption`, `a_recorded_match_replays_beyond_a_counting_spin_of_its_tick_thread`, `a_recording_that_ends_at_the_memory_limit_replays_to_its_last_step`, `a_replay_finds_a_changed_file_in_a_pack_of_a_content_directory`,
`a_replay_knows_of_a_preemption_that_only_the_recorded_run_had`, `replay_does_not_pass_off_the_files_after_a_preemption_as_those_of_the_match`.
**Cost.** A difference in an aborted step does not fail a replay.
