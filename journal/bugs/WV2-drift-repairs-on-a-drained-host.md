# WV2: repairs for drift put the backup on a drained host

**Found by** an independent test of the drift vote, run by a model. On three hosts, every second repair of a match that kept drifting used the drained one.

**Cause.** A draining host and the host of the replaced member are both last resorts. The first came before the second if it was in another rack.

**Fix.** A repair for drift or a preemption prefers the host of the replaced member, which has just answered.

**Test.** `repairs_for_drift_do_not_use_a_drained_host`.

**Cost.** If a fault of that host causes the drift, it repeats until another host is available.

## An abandoned spare blocked a drain for 60 s

**Cause.** Only its primary dismisses a spare from a draining host. Without one, it lived for its whole lifetime.

**Fix.** On a draining host that lifetime is 5 s. A candidate still stays, since a claim may name it.

**Test.** `a_drain_does_not_wait_for_the_lifetime_of_an_abandoned_spare`.

**Cost.** Members that return after a longer absence need a copy for their next spare.

## O5 has not returned

The drain of the primary of such a match took 3.5 to 6.4 s on three, four and six hosts in two racks, with both kinds of spare.
