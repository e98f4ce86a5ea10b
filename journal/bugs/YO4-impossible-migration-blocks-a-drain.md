# YO4: an impossible `match migrate --to` blocked a drain for 60 s

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** If both members ask to leave, the backup goes first. Its request named a host without room, and lasted until its timeout.

**Fix.** A target whose `memory_capacity` is below the request is refused. Any other named move of a backup is withdrawn once the host of its primary has been draining for 5 s.

**Tests.** `refuses_a_target_whose_memory_capacity_is_below_the_request`, `a_move_of_the_backup_to_an_unavailable_target_yields_to_a_drain_of_the_primary`.

**Cost.** Such a move also fails if it is only slow.
