# BQ3: each drift of two members sent the whole memory

**Found by** an independent test of the fix of [CR8](CR8-BC5-copy-destroys-the-last-successor.md), run by a model.

**Symptom.** With two members, 512 MiB and 1 Gbit/s, each drift froze the match for 4.5 s. Before that fix it was 0.2 to 0.4 s.

**Cause.** The only follower keeps its process, and the second process that takes the copy began empty.

**Fix.** Before it reports its pages, the target runs a staging pass from the kept process to the second one. A pass needs no pause, so the kept process can still take over. The snapshot then has only the pages that differ, and is verified as always.
A process that is stopped, or does not answer for 300 ms, ends the pass, and the primary sends the rest.

| Option | Result |
|---|---|
| **A local pass** | Chosen. The longest freeze fell from 4.8 to 1.3 s, in one run each at a load average of 140, with a development build against a release build |
| Keep the former process for as long as the host has room | It helps only from the second drift on, and holds the memory twice |

**What remains.** The freeze still grows with the memory, at the rate of a local copy. A follower that hangs still gets all pages over the network.

**Tests.** `repair_of_the_only_follower_sends_only_the_changed_pages` in the simulator, and `the_repair_of_the_only_follower_sends_only_the_pages_that_differ` on real agents.
