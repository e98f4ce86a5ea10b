# QO3: `/readyz` let an upgrade overload the last old hosts

**Found by** an independent test of upgrades, run by a model. After 7 of 12 hosts, the old matches ran at 18 to 25 Hz instead of 30.

**Cause.** The gate counted only slots and memory.

**Fix.** The CPU that the old hosts use must also fit in 85% of the capacity that remains without any one rack, as in admission. Release 0.1.0 reports no CPU, so nothing limits it.

**Test.** `needs_cpu_below_the_saturation_threshold_outside_every_rack`.

**Cost.** The upgrade of a busy fleet waits earlier for old matches to end.
