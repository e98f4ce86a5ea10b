# DT2: a migration makes the follower on a cordoned host the backup

**Open.** A [second reading of the changed tests](../assertions-since-2517e9da.md) found it in the simulator. It costs no data and no freeze.

- **Symptom.** With four members and no free host, a migration of the backup exchanges it with the third member, even if that host is cordoned and the fourth is not.
  Release `2517e9da` chose the other one, and the switch to the quorum deleted the test of that.
- **Cause.** A replica knows whether a host is drained, but not whether it is only cordoned.
- **Fix.** None was tried.
- **Test.** `migration_of_the_backup_passes_over_a_follower_on_a_cordoned_host` is expected to fail.
