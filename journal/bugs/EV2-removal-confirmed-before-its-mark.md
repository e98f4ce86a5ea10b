# EV2: a holder confirmed a removal before it had written the mark

**Found by** an independent test of restores, run by a model.

**Symptom.** All agents and etcd were killed right after `match remove`, and etcd was restored. The match was listed again.

**Cause.** The holder answered once it had noted the removal in memory, and left the mark to its reconciler.

**Fix.** It writes the mark first.

**Cost.** A removal waits for a synced write on one holder, within its existing limit of 1 s.

**Test.** The script of the find. The suite has none, since a slow disk may let that limit pass.
