# `match start` said "exited before it listened" for a program that had listened

**Found by** an independent test of the operator commands, run by a model, during drains.

**Cause.** A match with destinations has a record before it listens. A start that has lost its first primary, or is a retry, read from the status whether it had listened. The status is written later than the end, or never.

**Fix.** The recorded end has that fact.

**Test.** `a_start_succeeds_if_its_match_has_listened_and_ended_before_the_status_says_so`.

**Cost.** One more field in the end of such a match. An end that an earlier release has written still depends on the status.
