"""Promise: OPS2, a drain "moves everything off" the host; CLI18, `match migrate` moves the primary; CORE3, a
nondeterministic program is supported by replacing its backup.

Trigger: the host holds the primary of a match whose output drifts in every tick, because the program prints the result of
rdrand. Three other hosts are empty. Default settings.

Cause: get_prepared_migration (understudy-core/src/replica/migration.rs) needs a replaying spare that agrees with the
primary, and there is no fallback to a snapshot. Each drift replaces only the backup, so the primary never leaves. The
drain, and an agent after SIGTERM, wait until the match ends, and the error blames a lack of room.

--control leaves out rdrand.
"""

from harness import *

DRAIN_TIMEOUT_S = 90


def main():
    with Fleet() as fleet:
        fleet.start_fleet(4)
        fleet.start_match(
            "duel",
            *([] if IS_CONTROL else ["--env", f"DRIFT_TICKS={os.environ.get('DRIFT_TICKS', 1)}"]),
        )
        time.sleep(10)
        host, started_at = fleet.get_match("duel")["primary"], time.monotonic()
        result = fleet.run_command(
            "host", "drain", host, "--timeout", f"{DRAIN_TIMEOUT_S}s", check=False
        )
        match = fleet.get_match("duel")
        return (
            result.returncode == 0,
            f"the drain of {host} exited with {result.returncode} after {time.monotonic() - started_at:.0f} s; primary {match['primary']}, {match['drift_count']} drifts",
        )


run_case(main)
