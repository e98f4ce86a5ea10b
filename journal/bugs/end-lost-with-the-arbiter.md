# An ended match vanished with the data of etcd

An independent test emptied etcd just after it had stored the ends of some matches. 4 of 20 were no longer listed, and `match logs` said that they did not exist, although their hosts had the results.

| Cause | Rule |
|---|---|
| A host wrote the end record to its disk only after it had read it from the arbiter once more | A former member first writes the record that it has |
| A follower that has run the released exit completes without asking the arbiter, so only the primary had a record. Matches still vanished if its host died too | The follower derives the record from the ended configuration and its own exit |
| The late answer to an earlier request counted as the read of the end. The simulator showed it in 3 of 20,000 seeds, once it checked that every member completes with the stored outcome | Only an answer with the end, or to a later request, counts |

Making the follower read the record was the alternative. It keeps a process through an outage of etcd, and after a data loss there is nothing to read.
A derived record differs from the claimed one in its time, by the delay of one message. The reconciler overwrites it with the stored record, if that exists.

The end of a frozen match names the claimant's state, which no follower can derive. It is exposed for one round trip, which [the manual](../../docs/arbiter-data-loss.md#limits) states.

The new check also found seed 1550083, where a successor records a loss although the former primary knows the exit. By reading, the derived record of that host then replaces the loss, as after a data loss.
That is not tested, and the loss is visible meanwhile, so it stays in SS9.
