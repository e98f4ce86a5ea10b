# TO3: gateways did not register after a restore of etcd

**Found by** an independent test of the operator's tools, run by a model. Every start with `--connect` failed until the gateways were restarted. The fix of L8 had caused it.

**Cause.** A client keeps to one etcd cluster, and a restore with a new token changes its identity.

**Fix.** A gateway replaces its client after 3 s of failed registrations. Agents must not, since they hold epochs.

**Test.** `a_gateway_registers_in_the_etcd_cluster_that_replaces_its_own`.

**Cost.** New connections from each gateway every few seconds during an outage.
