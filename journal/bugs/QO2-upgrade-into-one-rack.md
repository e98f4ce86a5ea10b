# QO2: `/readyz` let an upgrade move all old matches into one rack

**Found by** an independent test of upgrades, run by a model. In three racks of two hosts, the documented steps left both members of each old match in the last rack, whose failure lost them.

**Cause.** The gate required two old hosts outside each rack, not two racks.

**Fix.** In a fleet of three or more racks, it stays closed while a class of another release has a match and is up in fewer than three.

**Test.** `needs_two_racks_outside_every_rack_in_a_fleet_of_three`. It takes over a case that `needs_two_hosts_outside_every_rack` had accepted.

**Cost.** A fleet of three racks that is upgraded by racks waits after the first until its old matches have ended. The manual gives an order of hosts that avoids this.
A fleet of two racks keeps the earlier rule, since it could otherwise upgrade only one host while matches play.
The first version counted the racks of all registered hosts. A further independent test showed that this blocked a fleet with a CPU class in two racks, or with a stopped third rack.
Only running hosts with the CPU of the class count (`needs_no_third_rack_for_a_cpu_that_runs_in_only_two`).
