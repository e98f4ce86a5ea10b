# Small writes of one match reset the connections of others

An independent test of limits, run by a model, found it: 48 stalled connections with writes of one byte filled a buffer of 1 GiB.

**Cause.** Each write took 128 bytes beyond its window. And a full buffer reset whichever connection wrote next.

**Fix.** Queued segments of a connection are merged. A match may hold at most three times the free space, so matches with stalled backends reach their share while
others have room. A fixed share was rejected: divided by `match_capacity`, it is less than one window.

**Tests.** `small_writes_take_no_more_buffer_space_than_large_ones`, `a_match_at_its_share_of_the_buffers_leaves_room_for_others`.

**Cost.** A single match can use three quarters of `buffer_capacity`.
