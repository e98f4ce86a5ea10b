# ZC5: a periodic slow tick made the wall clock fall behind without bound

**Found by** an independent test of the clients and connectors, run by a model. A server that computed for 180 ms every 2 s lost 3.6 s of wall time a minute.

**Cause.** The clocks omit a lateness above 50 ms as a freeze, and the wall clock made up only 2%.

**Fix.** The primary counts the omitted time that the CPU time of the latest steps explains, and the wall clock makes that up at twice its speed. A freeze uses no CPU time, and keeps the 2%.

**Rejected.** A jump, as on Linux, would let an overloaded server that paces its ticks by wall time run ever longer steps.

**Test.** `periodic_slow_ticks_leave_no_lag_in_the_wall_clock`.

**Cost.** Such a server ticks up to twice as fast after a slow tick, until it has caught up.

**Limit.** The lag still grew if unpredicted computation took more than half of real time. The monotonic clock never makes it up.

**Tried.** Once the lag exceeded 1 s, the wall clock jumped by the omitted time of each further slow tick. A server that paces its ticks by wall time ran for 45 s, once with each build.
With a load of 0.76 cores, both builds lagged by 0.2 s. With 1.4 cores, its longest step grew from 55 to 83 ticks, and its latest output was 15 s old instead of 14 s. The change was dropped.

**Taken after all.** That overloaded server was unplayable with both builds, and runs ever longer steps on Linux too. A wall clock that is wrong without a bound is the worse fault: it accepts expired tokens and misdates results.
The wall clock now makes up at once the part of a lag through computation that exceeds 1 s. A freeze uses no CPU time, and so still causes no jump. Test: `slow_ticks_that_take_most_of_the_time_leave_a_bounded_lag_in_the_wall_clock`.
