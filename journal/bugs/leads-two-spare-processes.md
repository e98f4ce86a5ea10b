# Lead: two spare processes of one match on a host (not changed)

**Found by** an independent test of the core, run by a model, once, 20 s after a false verdict. Its logs were not kept.

**Search.** A temporary check of 20,000 seeds found no host with two replicas of a match for 30 s. It found hosts with a replica and a pooled process, which the API also lists as a spare.
In the traced seeds, that process was left by an abandoned transfer or a retired replica. In 16 seeds it remained for over 30 s. The three of those that were traced
had a sender that crashed, for which the simulator lacks the timeout of the link.

**Probable cause.** An agent keeps such a process for 5 s, after up to 20 s for the timeout of a silent link, or for 48 s if it holds staged pages. It runs nothing, and keeps its memory for that time.
