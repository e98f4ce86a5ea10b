# EL1: the output of a match that was lost under `fea19856` counts as incomplete

**Found by** an independent test of the upgrades, run by a model. `cases/upgrade/results_during_upgrade.py` failed in 2 of 2 runs from that release.

**Cause.** Since the fix of BL4, a download of a lost match succeeds only if its length is known. That release writes no manifest, so nothing proves the length once the agents of the members have restarted.

**Decision.** The answer `may be incomplete` is true, and all bytes are delivered, so the code stays. The changelog names the case. The script accepts that error for its lost match only, and still compares every byte.
