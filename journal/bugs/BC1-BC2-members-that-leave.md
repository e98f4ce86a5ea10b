# BC1, BC2: a member left without regard to who remained

**Found by** an independent test of the core, run by a model.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| BC1 | Two drains and one free host left a match with two members until the learner was certified. The death of those two then lost it | One flag for the match said that a successor had no host, and it expired every draining member | The primary searches for the first member that has no learner yet, and marks only that one | `two_drains_leave_three_members_if_one_host_is_free` |
| BC2 | A match stayed frozen with a primary and an intact follower, whose host was evicting it | The plan omitted that follower, so it had no verifier and was dropped. The dead members therefore stayed too | If no verifier would remain, those that have expired wait for a replacement instead | `the_only_surviving_follower_stays_although_its_host_evicts_it` |
