# DC2: an ended match showed the attributes of the backup

**Found by** an independent test. An Agones match changed an annotation and a counter after the backup of etcd, and ended. After the restore it was listed as ended, with the earlier values and no mark.

**Cause.** The holders of the results restored the match record. The attributes are in `lifecycles/`, and only a running primary wrote that again.

**Fix.** The file `record` beside the results also has the final report. A member takes it from its replica, so it needs no arbiter, and any other holder from the stored lifecycle.
A holder merges it by its version before it restores the end, or after that if the arbiter lacks the match. It does so at a loss of shard 0 too, whatever the shard of the match. The phase is left as it is, so no event or slot results.

The merge is one attempt. `update_lifecycle` would wait for the deletion of the lifecycle of an earlier match with the name, which can need the end of the recovery that waits for this host. The reconciler repeats a failed attempt.

**Rejected.** The version in the end, with a mark on outdated attributes: the result of the match would still be lost. The attributes in the match record: every listing would read them.

**Cost.** One read of the lifecycle in each reconciliation of an ended Agones match, and one for each holder of another match that was no member at its end.

**Limit.** A match that dies together with the arbiter is recorded as lost with the attributes of the backup, since running members save no report.

**Test.** `an_ended_match_keeps_its_final_attributes_when_the_arbiter_loses_data`.
