# LG1: `match logs` returned less than an earlier call

## Cause

A read of a running match took the length of the output from whichever members answered. Saving has a write quorum, but reading had none.
Pause the fourth member, read the output, pause the other three and resume the fourth: it had 761 of the 2,071 bytes, copied them to two other hosts, and the command exited with 0.

Two smaller causes were found by reading. The announced length was the saved one even if a longer tail was known to be missing, and a host that failed between its inventory and its order took its length with it.

## Options

| Option | Result |
|---|---|
| **The length counts if the primary of the record's epoch gives it, or if all hosts but one have answered** | Chosen. The primary must have written all that its predecessors may have released. Each served byte is on two disks or more, so the second condition intersects every earlier read |
| A seal quorum of the members | It has every released *record*, but a lazy follower has not written their output. The disks that saved a byte need not be members either |
| Store the saved length in the arbiter | A write for each read of each followed match |
| Fail at once without the primary | Every failover would fail the command, and a frozen match would show no output |

Only the read at the end of a download asks every host and waits for a takeover. `--follow` does neither, since it asks again; 3,000 followed matches in one rack failure would otherwise send a million requests.

## Result

In six rounds of the recipe above, the command printed the saved prefix and exited with 1. With only the primary stopped, six of six calls succeeded with no less than before.
`a_whole_read_of_a_running_match_is_no_shorter_than_an_earlier_one` checks the rule with random lags, failures and members.

## What the first fix missed

An independent test paused a follower for 7 s, so that it was removed, and then let only that host answer. The rule applied only if a member had answered, so the command exited with 0 after 7 of 14 bytes, in three of three rounds.
It now applies to every match without an end, and all three rounds exit with 1.
