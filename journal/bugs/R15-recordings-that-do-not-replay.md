# R15: recordings that do not replay

**Found by** an independent test of files and recordings, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| The replay of a match that had ended at its memory limit diverged | A CPU timer checks the resident memory, so the replay ended at another step | A marker replaces half of the digest of an aborted step. A replay has a larger memory allowance, and ends at the marker. If that step differs, its output is omitted |
| `--content-dir` with a copy of the content cache lacked small declared files | The cache has them only in packs | The replay reads the packs that the recorded index names |

Making the check deterministic was rejected, since residency differs between replicas.

**What remains.** A preemption has no position in the log, and the hosts have no instruction counter, so a replay may diverge after one. The error now names it also if that step itself differs.
Older recordings have no marker.

**Tests.** `a_recording_that_ends_at_the_memory_limit_replays_to_its_last_step`, `a_replay_finds_a_changed_file_in_a_pack_of_a_content_directory`.
**Cost.** A difference in an aborted step does not fail a replay.
