# OP8, PR7, CR14, MA8: etcd clusters that were refused, or should have been

**Found by** independent tests of the operator's tools, run by models, and by a code review (CR14).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| OP8 | After shard 0 was emptied and all agents restarted, `add-shard` refused the intact shards | The empty shard 0 got a new random identity | A shard with the key `fleets/ID` of this fleet takes that identity. An emptied shard gets the one of its entry in the table | `a_fleet_adds_its_shard_again_after_either_has_lost_its_identity` |
| PR7 | Members that were restored one by one caused 80 data losses a second | They have the same default cluster ID | Endpoints with one member ID and disjoint client URLs are refused, and the error names the options of the restore | `members_that_were_restored_as_separate_clusters_are_refused` |
| CR14 | By the source of three etcd releases, each probe of a limited role fails | The fallback for `Status` needed `MemberList` and `Alarm` | The term comes from a local read, and a refused `Alarm` is tolerated | Not run against those releases |
| MA8 | The generated files formed no cluster on second addresses | etcd compares the source address of a peer with its certificate | `etcd.env` turns that comparison off. It protected nothing: the certificate of each agent has the same authority and its own address | The case `manual/etcd_member_with_second_address.py` |

Refusing every repeated member ID was rejected for PR7, since two URLs may lead to one member.
