# K29: the alignment check flag crashes the runtime, and an absolute wall-clock `timerfd` is off

**Found by** the design review in this journal, which left both open.

**The flag.** The call gate and the signal handlers kept the flags of the guest, so the first unaligned access of the runtime raised SIGBUS. The flag was also dropped at each CPU tick,
which differs between replicas. Both ways out of the guest now clear the flags, and from the third machine version the context keeps the flag. Test: `alignment_check`.

**The timer.** Its expiry was converted to monotonic time once, and the wall clock is slewed by up to 2% afterwards. Each step now moves such timers with the offset between the clocks.
A periodic timer that was set to a time in the past also lost its phase and its count of expiries; it keeps both. Test: `an_absolute_timer_follows_the_wall_clock_and_keeps_a_phase_in_the_past`.

**Cost.** One `popfq` for each syscall, and one pass over the pending timer descriptors for each step.
