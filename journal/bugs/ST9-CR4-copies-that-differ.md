# ST9, CR4: the first answer decides between copies that differ

**Found by** an independent test of stored data (ST9) and a code review (CR4), both by models.

**Symptom.** The files of a damaged backup were served without a warning. Two reconcilers could each order the other to delete its stream.

**Cause.** Each agent asks itself first, and took the first archive or hash. A host deleted a stream before it had fetched the replacement.

**Fix.** The [vote on files](../verified-files.md) had already fixed the case of ST9. Three gaps remained:

- A tie still went to the first answer. It now goes to the first member of the record.
- A manifest with the unverified files of one member was final. Two members that return with equal other files now outvote it, and `drift_count` rises.
- Streams had no vote. They now have the same one, and a difference is counted.

A host fetches a replacement into a new file, checks it against the digest of its source, syncs it, and only then deletes its own bytes. It does so for orders of earlier releases too.
Such an order needs a manifest, unless no quorum exists without that host and all members, or the final replica, have answered.

**Rejected.** Replacing only against a manifest: with as many hosts as the quorum, one differing copy would prevent the manifest for good.

**Cost.** Files that were served with a warning can change. If a stream is replaced before the manifest, and a concurrent run writes that first, only the log of the host reports the difference.

**Test.** `the_members_choose_between_streams_whichever_host_answers_first`, `a_stream_is_not_replaced_while_an_absent_member_could_change_the_choice`, `a_stream_is_replaced_only_by_bytes_with_the_expected_hash`, `the_files_of_the_primary_win_a_tie_whichever_host_answers_first`, `two_members_that_return_outvote_the_unverified_files_of_a_manifest`.
