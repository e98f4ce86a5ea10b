# The hosts that restored one record refused each other's writes

**Found by** a [count of the requests](../arbiter-requests.md) in a restore of four shards under 200 agents.

**Symptom.** Agents logged `cannot restore records; retrying` with timeouts, although etcd was not busy. With the pacing of 400 hosts, 1,200 lost end records took 15 to 24 s and 4,000 writes of fences.

**Cause.** All holders of a record restore it at about the same time. The first wrote the pointer in shard 0. The second found a pointer without a record, and fenced it as that of a crashed creator, which failed the creation of the first.
That one then did the same to the second. A large fleet paces each of those steps by up to 400 ms, so the calls reached their 2 s, and backed off.

**Fix.** The fence protects against a creator that has lost its pointer to another shard, or to a delete. A restoration that finds a pointer to its own shard takes it from nobody. It reads the record, and if that is absent writes
the pointer again without a fence. The compare-and-swap in the shard decides among the holders.

An exhaustive search of a small model, which is not in the repository, preceded the change: two restorations, a start in another shard, a release of the pointer and removals, with three attempts each.
In all 1,308,487 states each record had its pointer. The variant that does not write the pointer again breaks that, since a release that has already fenced can still delete it.

**Rejected.** A delay by the rank of the holder: it must exceed the paced steps of the first, and delays every record of a dead host. The same rule for starts: they gain nothing.

**Test.** `a_restoration_renews_a_pointer_to_its_shard_and_fences_no_other_restoration`.
