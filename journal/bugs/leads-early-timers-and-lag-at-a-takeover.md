# Timers that ended early on the wall clock, and a lag that a takeover forgot

**Found by** independent tests of the connectors and of the fix of [ZC5](ZC5-slow-ticks-lose-wall-time.md), run by models, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Up to 70 of 200 alarms fired early on `CLOCK_REALTIME`, by up to 68 µs | The wall clock of the host was read a varying time after its monotonic clock, and that of the match followed this noise in both directions | The two clocks are read together, and a lead of up to 20 µs is not corrected. None of 800 alarms was early | `a_timeout_does_not_end_early_on_the_wall_clock_after_delayed_clock_reads` |
| After a takeover, the wall clock made up earlier slow ticks at 2% instead of 100% | Only the primary knew that part of the lag | Each append carries it | `a_new_primary_continues_to_make_up_the_wall_time_of_slow_steps` |

**Cost.** Two more clock reads for each record, and usually one byte in each append.

A relative timer follows the monotonic clock, as on Linux. It thus still ends early on the wall clock while that is really slewed back: during tick alignment, or on a host whose clock is earlier.
