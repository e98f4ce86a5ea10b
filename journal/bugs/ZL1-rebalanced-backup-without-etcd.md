# ZL1: a backup that the rebalancer had placed stayed on a host without etcd

**Found by** an independent test of placement, run by a model. A crash of its primary then froze the match.

**Cause.** A backup on a named host was exempt from the move of [ZO9](ZO9-backups-on-a-host-without-etcd.md), and the rebalancer names its targets as a command does.

**Fix.** The exemption is removed. Telling commands from the rebalancer would have left the same freeze after `--backup-host` and `match migrate --to`.

**Test.** `isolated_backup_on_the_destination_of_a_migration_is_replaced`.

**Cost.** A backup leaves a host that an operator has named, and does not return by itself.
