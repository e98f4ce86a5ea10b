# YV2: a stalled download blocked the copies of a healthy leader for 10 s

**Found by** an independent test of stalls, run by a model. A host that dropped long packets started a copy, and the match then froze for 8 to 16 s.

**Cause.** A host has one acquisition for each hash. The copy of the healthy leader joined the stalled download, and was refused after 250 ms, until that download timed out.

**Fix.** If the stalled acquisition has another source, the copy removes the acquisitions of that source from the table, and starts its own.

**Still open.** With that fault on all three followers, the freeze fell from 15.6 s to 5.0 s, which is still over 3 s. Its cause is not known. A tree waits up to 10 s for a part that the stalled download of a different tree holds.

**Cost.** Content can be downloaded twice. With a hung disk, such a copy is refused after 500 ms, not 250 ms.

**Test.** `a_stalled_download_does_not_fail_that_from_another_host`. `cases/history/followers_drop_long_packets.py` shows the open part.
