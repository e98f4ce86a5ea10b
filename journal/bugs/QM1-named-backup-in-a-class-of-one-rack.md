# QM1: a start with only `--backup-host` was refused in a class of one rack

**Found by** an independent test of recent fixes, run by a model.

**Cause.** `list_admitting_hosts` dropped that class, although the request excluded all others.

**Fix.** The rule for racks does not apply to a start that names its backup host.

**Test.** `a_named_backup_host_in_a_class_of_one_rack_gets_a_primary`.

**Cost.** None.
