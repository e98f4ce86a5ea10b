# Simulator: an aborted backup records a crash that only it had

**Found by** 3 of 512,000 simulator seeds, which failed P1 with "recorded as ended, but slot has not reached the exit".

**Trace.** A fault crashes the program on the backup only. Before the primary has replaced it, the match is stopped in a freeze, and the backup records `signaled`.

**Why the checker was wrong.** A backup that is cut off sees the same messages if the program has crashed on both members, and the primary has told the players so. Recording `aborted`
would then contradict them, which the checker also forbids. No rule satisfies both checks. The recorded status is that of a real replica, and no player was sent another.

**Change.** The checker accepts the exit of an aborted backup that was made to crash, in a step that the primary was given. `aborted_backup_that_is_cut_off_records_its_own_crash` keeps the race.
