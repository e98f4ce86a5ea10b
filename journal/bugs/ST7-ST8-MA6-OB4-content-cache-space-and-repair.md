# ST7, ST8, MA6, MA7, OB4: the space and the repair of the content cache

**Found by** independent tests of storage and of the manual, run by models. The scripts are in `cases/storage/` and `cases/manual/`. OB4 was observed in one of them.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| ST7 | One damaged byte in the primary's cache blocked every new replica. A target asked only the sender, which never replaced its entry | If a live source breaks a download off, the target asks every host. A host also fetches a damaged entry of its matches within 5 s | `a_new_member_and_a_damaged_source_get_the_content_from_another_member` |
| ST8 | A host that lacked a package filled the disks of its sources, which copied each file into their caches first | A source hashes a system file in place, and sends it from the original | `a_host_that_was_upgraded_without_replicas_copies_the_old_files_before_it_counts` |
| ST8, MA7 | Unused content stayed for the `retention` time, also on a full disk | It has a budget of a quarter of the free space, and none while the disk is nearly full or after a refusal. A background copy of a directory leaves a reserve | `evicts_the_least_recently_used_entries_that_no_match_or_lease_needs` |
| MA6 | A start whose files no other host had room for took 10 s, and gave `no capacity` without a cause | It fails when a host refuses its content for the second time, with that reason | `a_start_names_the_disk_that_lacks_space_and_unused_content_makes_room` |
| OB4 | An agent did not start on a full disk, since its test program could not be written | It starts as an unusable host | `an_agent_starts_on_a_full_disk_and_is_usable_once_that_has_room` |

**Leases.** Content stayed for 10 minutes so that a long copy could not lose its first parts. An eviction under pressure cannot wait that long, so each capture and each transfer holds a lease,
and no entry that was used since the oldest lease began is removed.

**Rejected.** A fallback to other hosts after every failed download would keep the acquisition from a dead primary alive, which the transfer of its successor then joins. A fixed size for the cache needs a setting, and
would refuse content that matches need on a disk with room. A reserve for urgent copies would trade a frozen match for results that other hosts can store.

**Cost.** A source reads a differing system file twice. A directory that would leave less than the reserve is now refused. A start that only unused content blocks fails once, and succeeds up to 20 s later.

**Open: MA7.** Each version of the system tree still has a whole index, of about 10 MB. The budget bounds their total, but each start on a host with a changing system file writes and sends one.
Chunks would not help much without a new layout: one entry of another length moves all later offsets, which are in a table at the start of the index.
