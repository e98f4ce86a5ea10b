# Downloading the files of a running match deposed healthy primaries

Three independent tests, run by models, found it. With 20,000 files or 900 MiB, `match files` caused two failovers and then failed. Two
commands at once froze a match for up to 7.5 s.

**Cause.** A process runs no step during an export, and its backup replaces it after 350 ms.

**Fix.** A member exports only up to 32 MiB, counting 16 KiB for each entry, and into the memory of the agent, so it waits for no disk. For more, the
agent copies the process to a temporary one while the match plays, as for a new spare, and exports from the copy. Exporting from the spare was
rejected, since a match need not have one that replays. Suspending the stall detection was rejected, since players would still wait.

**Tests.** `a_match_that_plays_refuses_an_export_that_would_delay_it`, `large_files_of_a_running_match_are_exported_from_a_copy_of_its_process`.

**Cost.** The copy reserves the memory of the match once more. Without that room, or if the program writes too fast for a copy, a member exports up to 128 MiB itself, and the command fails beyond that. The longest
interval between two updates was 0.04 s with 900 MiB, and 0.08 s with 100,000 files.
