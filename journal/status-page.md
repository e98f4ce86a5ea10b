# The status page names the failure

## Problem

An operator who followed the runbook could drain the wrong host: the failover rows showed only the new, healthy members. Lost
matches were a count, a drain pushed failures off the page, and a page whose agent had stopped looked live for 11 s.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Which host failed | Compare consecutive reports. A report is missing when its writer fails within 0.2 s, which is when it matters | A field in each report |
| Failures after a drain | Two lists alone. A status held the last two reports, so two migrations still hid a failure from the scan | Two lists, and the latest failure stays in the status |
| 300 rows for one host | | A table with one row for each failed host |
| A silent agent | A notice when the overview is over 1 s late. With 60,000 matches it takes 0.4 to 0.6 s on loopback, and a listing 1.5 s on a slow link, so the notice would flicker | A probe of `/healthz` every 0.5 s, with a timeout of 1 s |
| The time of a loss that is not final | The time of the request, which moves with each refresh | The last heartbeat, or the first scan that missed the liveness record |
| The selection | Pause the refresh during a selection, which shows old data | Update the page in place, with a key for each row |

## Measured

These figures are provisional: one run on a shared machine, with generated records of 400 hosts and 60,000 matches on one etcd member.
`shows_a_rack_failure_among_400_hosts_on_a_phone` is the same setup with 4,000 matches.

| Measure | Result |
|---|---|
| A new overview; a cached one | 415 to 627 ms; 5 to 7 ms |
| Size | 198 KB |
| From stopping the agent to the notice, with 4,000 matches | 1.1 s |
| Until a failure in another cell has a time, with 4,000 matches | About 30 s |
