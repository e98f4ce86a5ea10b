# NC1: a corrupt primary wins although two replicas differ from it

**Found by** an independent test of placement, run by a model, and by reading. With both followers cut from etcd, a corrupt primary continued after a freeze of 18.8 s.

| Cause | Fix | Test |
|---|---|---|
| The timeout of the takeover ran while the arbiter answered the primary | It restarts while the backup reports that it waits for the arbiter. A winning spare whose host reaches the arbiter again replaces that backup | `outvoted_primary_waits_while_neither_follower_reaches_the_arbiter` |
| A preempted follower gave no vote, or one against the backup, although it shows that the primary has skipped a long step | It contradicts only a backup that was faster than the primary. A step that was long on two backups in turn decides against the primary | `preempted_spare_does_not_support_a_primary_that_skips_a_long_step` |
| The backup failed while the spare was absent. The repair overwrote that spare at its return, before it could answer | It gets 350 ms to answer | `spare_takes_over_if_the_backup_fails_before_that_spare_has_answered` |
| The backup failed while the spare ran the disputed step, and the next epoch forgot its digest | The next epoch compares the new backup with that digest | `spare_takes_over_if_the_backup_fails_while_that_spare_runs_the_disputed_step` |

On a real cluster with a partition of 25 s, an intact follower now takes over 1 to 2 s after either reaches etcd.

**Open.** With a further host, a repair does not wait for the absent spare, and copies the primary. A wait would break the 3 s after the loss of a backup.

**Cost.** A match whose first drift finds both followers without etcd stays frozen until one reaches it, even if they agree only by chance. One byte in each acknowledgement.
