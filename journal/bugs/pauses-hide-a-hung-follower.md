# Short pauses of a primary hid a hung follower for as long as they recurred

**Found by** a model, after one run of 77 on real agents stayed frozen for 17 s beside a spinning follower, at a load average of 115. That run has no trace, so this cause is only likely. The simulator then showed it at once.

**Symptom.** The host of the primary of two members paused for 130 ms every 700 ms, and the process of the follower spun. The match froze until the pauses ended.

**Cause.** The first local delay after each report restarted the timeouts of the follower, also that for its step. A follower whose process hangs keeps reporting.

**Fix.** A delay extends the timeouts for a stalled or blocked process only by the time since the previous update.

**Cost.** After a pause, a follower has the rest of its timeout instead of a new one.

**Test.** `follower_that_hangs_is_replaced_although_its_primary_pauses_often`.
