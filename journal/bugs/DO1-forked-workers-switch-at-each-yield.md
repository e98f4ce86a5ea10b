# DO1: forked workers switched at each clock read

**Found** by an independent test. Two forked workers with 50,000 calls of `gettimeofday` each took 31 s instead of 0.02 s.

**Cause.** A thread that seems to wait for the clock yields at each read that enters the runtime. Between forked processes, each switch moves all their memory and discards its translations. Empty polls, `sched_yield` and emulated instructions had the same effect.

**Fix.** For 2 ms after such a switch, which is about what it costs, a yield passes the core only to a thread that is resident or has been woken. A block, a spin and the end of a slice switch as before.

**Result.** The C program takes 0.15 s. Two workers of CPython take 2.8 s with their start, instead of over 20 s, and 0.2 to 0.4 s without the clock reads: each of its switches still translates the interpreter again.

**Cost.** Forked processes that wait for each other with `sched_yield` or polls need 2 ms for each exchange, where a small C program needed 0.6 ms.

**Test.** `forked_workers_that_read_the_clock_or_poll_rarely_take_turns`.
