# CS2: a large delta of an index times out

**Found by** an independent test of the [index deltas](../small-copies.md#the-index), run by a model. It is a regression of that change, and was never released.

**Symptom.** With an index of 10 MB and a link of 6 Mbit/s, a host never became a member. Each attempt failed with "host was silent for 10s".

**Cause.** The delta was one frame, and the timeout applies to a frame. Between hosts that were installed separately, a delta is nearly the whole index.

**Fix.** A delta above 256 KiB, the frame of an ordinary download, is replaced by an empty one, and the whole index is downloaded. Several frames would have saved at most half of the bytes in the measured cases.

**Test.** `a_delta_above_the_limit_is_empty_and_gives_no_tree`.
