# An agent exited while it saved final files

Found by an independent test of the operator commands, run by a model.
After `match stop` and SIGTERM, `match files` said that no host had saved the files.

**Cause.** The export of an aborted match, and any export that takes over 10 s, runs after the end is recorded. The agent did not wait for it.

**Fix.** The process of an export keeps its reservation, so the host cannot close before the export ends. The agent then syncs all results, and exits with 1 if that fails.
`match stop` can still return first, since a stop must end a match on a hung disk too. A download waits for the export.

**Test.** `an_agent_saves_the_files_of_an_aborted_match_before_it_exits`.

**Cost.** An exit can wait for a hung export for up to 10 minutes. A second signal ends that.
