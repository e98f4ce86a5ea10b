# CR3, CR5, CR6, CR13: what the search of the quorum module had hidden

**Found by** a code review, run by a model. The search always had a free host, restarted crashed ones, allowed 400 s, and accepted a record without a live member.

It now also runs full clusters with permanent crashes, and checks in every run that:

- output resumes within 3 s of the last fault, or within 18 s if a vote may have to wait;
- no replica retires while the record names it;
- no match is lost or stays frozen while a seal quorum has a process that can continue.

The new search failed 15 of its 1,000 seeds at first. Eight were [CR8](CR8-BC5-copy-destroys-the-last-successor.md), and the others CR6.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| CR3 | A new member retired when its host drained, and the match was lost | It did not read the record | It was fixed with the switch to the quorum | The schedule `inject_drain_at_promotion`, with a planted defect |
| CR5 | Two live members never resumed without a free host | The follower could not be overwritten before the start entry was committed. That needed a change of members, which needed a verifier | Without a host, the primary removes the silent members first. The change still waits until the follower has reproduced the binding entry, so the safety rules are unchanged | Seeds 1696424 and 2526115 |
| CR6 | A preemption beside a dead member froze the match for 15 s | The vote waited for ballots that could not change it | It waits for no silent replica once two were preempted, or if the primary was and one ballot is missing | `a_vote_on_a_preemption_does_not_wait_for_dead_members` |
| CR6 | The same, if the primary crashed just after the first copy | The copy has a digest and no preemption, so it repeated the vote | A snapshot carries the step of a preemption that its state has won | Seeds 6105 and 6322 of the search |
| CR13 | Two members in a partition deposed each other. With `--spare pages` and 250 MiB, 122 takeovers froze the match for all 20 s of it | Each takeover failed the change of members of the other | One that is deposed by the member that it has just replaced waits 1.5 s and the time of a copy, which gives two takeovers and 0.5 s. With 1.5 s alone, a copy of 4 s was interrupted again, and froze for 8.5 s instead of 6.2 s | `two_members_in_a_partition_do_not_keep_deposing_each_other` |
| CR13 | A follower deposed a primary that the other follower heard | Opinions lasted 40 ms, and late polls are 100 ms apart | An opinion outlasts two polls | `a_follower_does_not_depose_a_primary_that_the_other_follower_hears` |

**Cost.** Two replicas that are both damaged so that they spin now count as equal results, like two that crash.

**What remains of CR6.** A sole survivor of three or four members that is preempted still waits 15 s. Damage may have made it spin, and the two absent replicas could show that, as P1 promises.
