# `match signal NAME 19` succeeded and did nothing

**Found by** an independent test of the operator API, run by a model.

**Cause.** A match has no job control, so the runtime discards the stop signals. The API accepted them all.

**Fix.** The API refuses SIGSTOP. A program can handle SIGTSTP, SIGTTIN and SIGTTOU, so they are still delivered. Their default action is none, as in an orphaned process group of Linux.

**Test.** The table of invalid requests in `crates/understudy/tests/commands/api.rs`.

**Cost.** None.
