# Recordings of `2517e9da` did not replay

**Found** by a reading of the difference between `2517e9da` and `a2a7ad1b`, before a release of the latter.

**How it showed.** Of 121 recordings that `2517e9da` wrote with `check --record`, 27 diverged: all servers with a background job, the threaded servers in C++, Python, Node and Java,
programs that try `fork`, crash, or read `/proc/self/status` or `AT_MINSIGSTKSZ`.

**Cause.** `a2a7ad1b` treated machine version 4 as unreleased, and changed it. Its fixtures were written by the changed build, so the test of stored recordings could not notice.

**Fix.** These changes apply from version 5: child processes and credentials, crash reports, `AT_MINSIGSTKSZ`, three lines of `/proc/self/status`, the choice of native threads, the priority of tick threads,
the count of syscalls, slices that end near a timer, one probe for each slice, and the hang timeout of background jobs. The new counters and calls of the translator end every slice at the same instruction, and need no version.
What the primary measures needs none either, since a recording holds the result.

**Rejected.** Shipping the runtime of `2517e9da` for its recordings would be exact by construction, but every release would add an executable with its own interface.

**Cost.** A comparison at five points of the scheduler.

**Test.** `replay_gives_recordings_of_released_machine_versions_the_results_of_that_version`, with fixtures that `2517e9da` wrote. Both diverge on `a2a7ad1b`.
The 121 recordings cover the conformance programs and the servers in C, C++, Go, Java, Node, Python and Rust. All replay, except two that had recorded the wrong registers of [PR1](PR1-noncanonical-branch-target.md).
