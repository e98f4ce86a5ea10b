# Two leads about the state directory

**Found by** independent tests of the operator's tools and of results, run by models, which read the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Under the packaged unit, an agent could not write to a `state_directory` outside `/var/lib/understudy` | `ProtectSystem=strict` makes every other path read-only | `ProtectSystem=full` | `the_unit_lets_an_agent_write_to_any_state_directory_of_its_user`, which reads the unit and runs no systemd |
| After a restart, a copy with 256 segments took no further byte | A run appends only to its own segments, and the bound counted one that continues another | The bound refuses only a write after a further gap | `a_later_run_fills_the_gaps_of_a_copy_with_the_maximum_segment_count` |

**Cost.** The agent can write wherever its user can, except in `/usr`, `/boot` and `/etc`.
