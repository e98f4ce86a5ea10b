# Output, files and recordings are served whole

## Problem

A write that failed left a hole of zero bytes in that member's file, and `match logs` printed it with exit code 0, although the
other member had everything (`cases/faults/log_holes.py`). Reading the code showed more of the kind:

- A copy that lacked its end looked complete, since nothing knew the true length.
- A transfer copied holes to each new member.
- An export for `match files` during play had the path of the final export, and passed for it after a loss.
- After a drain of both hosts of an ended match, its results were on no running host.

## Knowing what a copy has

| Option | Result |
|---|---|
| A list of holes beside the file | A full disk cannot store the list, and a restart loses one in memory |
| `SEEK_HOLE` | Sees only whole blocks |
| Stop writing at the first failure | Always a true prefix, but one short fault on each member loses all later output |
| Start a new file after a gap, named by its offset | Chosen. Names and lengths are the index, and the files of 0.1.0 are valid copies |

The true length is the committed length in a member while the match runs, and is in the end record afterwards. A lost match has no
true length, so every member is asked, and the command fails after the last byte if one cannot answer.

The serving agent takes each MiB from the first host that has it, so two partial copies can make a whole one. The same search fills
the gaps of a running match once its disk works again. A transfer can therefore give up on a slow disk, and no failover waits for one.
A seeding for which players wait also leaves out an artifact of over 256 KiB. It used to send up to 576 MiB during the freeze. The price is
about one more second in which the earlier output is on the survivor and the failed host only.

## Drains

| Option | Result |
|---|---|
| Keep the agent running until the retention time is over | An hour for each drain |
| Copy only if no other running host has the results | One copy remains, so the next failure loses them |
| Make sure that two other hosts have them | Chosen |

The target fetches the results with the search above, and adds its name to the end record. A rolling restart copies each match
about once, because a host that has returned still counts as a holder.
