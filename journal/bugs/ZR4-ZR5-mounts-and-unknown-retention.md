# ZR4 and ZR5: a deployment by a mount, and a retention that an upgrade prolonged

**Found by** an independent test of the fixes of YL1 and SE1, run by a model.

| Id | Symptom | Cause | Fix | Cost |
|---|---|---|---|---|
| ZR4 | After a deployment by a mount, and a drain, a match with `--read /` could create no file | A mount changes no time, so the difference seemed older than the match | If a mount above the file has changed since the agent started, only contents are refused | Names and metadata are then those of the new host, even if the mount preceded the match |
| ZR5 | A rolling upgrade from 0.2.0 raised a shorter retention to 1 h | A copy recorded the default for an old holder, and that outlasted its upgrade | It records 0, for unknown, which means 1 h only once a holder is removed | A retention of another holder replaces that mark only [from 1 h on](leads-stop-age-and-unknown-retention.md) |

**Tests.** `a_deployment_that_changes_a_mount_refuses_only_contents`, `a_drain_records_no_retention_for_a_holder_that_does_not_publish_one`.
