# L9: a failed `cluster up` kills live matches

**Found by** an independent test of the operator's tools, run by a model. The command added two hosts, waited 90 s for an unusable one, and then killed the new agents,
on which a match had started.

**Cause.** The rollback sent SIGKILL to every process of that run, also to a restarted arbiter.

**Fix.** An existing cluster keeps its processes. A check for matches before the kill was rejected, since a start can complete between the two. A new cluster is
still deleted, and gets its `admin.toml` only once it is ready, so no match can exist in it.

**Test.** `failed_up_keeps_the_agents_that_it_added_to_an_existing_cluster`.

**Cost.** After a failure the added agents run until `cluster down`.
