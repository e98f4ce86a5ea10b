# Each failover restarted the time in which a match must listen

An independent test of outbound connections, run by a model, found it: with one pause of its primary, a match was still `starting` after 214 s.

**Cause.** The 120 s counted from the start of the epoch.

**Fix.** They also count in guest time, which continues across failovers. The limit for each epoch stays, since guest time can fall behind.

**Cost.** None. The hidden limit on closed connections is in [the entry on closes](G3-bytes-discarded-at-a-close.md).
