# The upgrade from release 2517e9da

The quorum was written as if peer protocol 5, runtime interface 4 and machine version 4 were unreleased, and changed all three. They are now 6, 5 and 5, and the state of sessions has version 6.

## Members during the upgrade

| Option | Result |
|---|---|
| Two members while an old agent is up, as for `fea19856` | Rejected. Each failover of a new match would wait for a whole copy, which is worse than the old release with its spares |
| **All members at once** | An agent of `2517e9da` reads records of format 3, and records a loss by itself only when all their members are replaced. It judges the listed state by the first two, so it can list a frozen match as `lost` |

Such an agent keeps no pools and names no spares in its records, so `predates_quorum` covers both releases. `is_previous_release` still selects what only `fea19856` lacks.

## Checks

`cases/upgrade/upgrade_under_load.py` with real builds, once each: from `2517e9da`, 55 matches with 440 players played to their end, and from `fea19856` 58 with 464. No start was refused, and no gap exceeded 0.3 s.
`matches_during_upgrade.py` passes from both. The fixtures in `release_2517e9da/` are from `scripts/write_release_fixtures` with that build.
