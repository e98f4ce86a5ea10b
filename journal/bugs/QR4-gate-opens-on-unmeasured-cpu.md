# QR4: `/readyz` succeeded above its CPU limit after a prompt restart

**Found by** an independent test of the upgrade gate, run by a model. The gate opened at a load 5 to 12% above its limit.

**Cause.** It waited for the publication of loads, but a load omits a new process until its fourth sample.

**Fix.** It also waits for those samples. An estimate for unmeasured processes was rejected, since one that is too high could block an upgrade.

**Test.** `stays_closed_while_a_published_load_can_omit_a_moved_process`.

**Cost.** Beside a release with other protocols, `/readyz` fails for 8 s instead of 4 s. A process that starts after the restart can still be omitted.
