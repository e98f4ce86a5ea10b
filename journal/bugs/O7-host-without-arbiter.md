# One host without a path to etcd failed a third of all starts

**Found by** an independent test of the arbiter, run by a model.

**Cause.** Its heartbeats kept it `up`, and it stayed the least loaded. A start tried no other host after `arbiter_unavailable`.

**Fix.** A start goes on to the next host if the agent that places it can read the arbiter. Placement avoids a host that is heard but has no liveness record,
for every role. A flag in heartbeats was rejected, since the missing record says the same.

**Test.** `avoids_a_running_host_while_it_has_no_liveness_record`.

**Cost.** A start that is offered to such a host takes 2 s longer. That happens until its liveness record expires, and in fleets too small to avoid it.
