# K23, O3: an agent of release 0.1.0 lost its matches at a restart, and repeated signals

**Found by** the project's own manual. Both were left open at first, because no release can change the old program. But code of this release runs on the path of each.

| Symptom | Cause | Fix |
|---|---|---|
| A restart before `/readyz` succeeded lost matches | The old agent exits `drain_timeout` after SIGTERM | The new unit is loaded before that signal. Its `ExecStop` runs `agent --prepare-stop`, which repeats the drain of an old agent until it succeeds |
| `match signal` and `match stop` delivered a signal twice | The client tried any endpoint, and an old agent delivers at each attempt | Before each attempt the client reads the version in `/openapi.json`, and skips an old agent. SIGKILL is exempt |
| A stop through an old agent failed on the host of the backup | A signal without a key was not passed to the primary. The fix of O3 had caused this, and had added a key to the test | Both kinds take the same route |

**Rejected.** Waiting for the gate of `/readyz` in `ExecStop`: two hosts that restart at once would both pass it. A field that old agents refuse: agents of 0.2.0 would refuse it too.

**What remains.** A SIGTERM that bypasses the unit, and an API request that another program sends to an old agent for an old match, run no code of this release.

**Test.** `tests/commands/classes/first_release.rs`, with a mock of the old agent. A script ran the same steps against the binaries of 0.1.0: both hosts of a match waited, and exited once two further hosts had joined. systemd itself was not run.

**Cost.** One more request for each signal and stop. A fleet without an upgraded agent needs the old command for both. Each stop of the unit runs one more process, which waits up to 30 s for an agent that hangs.
