# CF3: a recovery never ended if one page of shard 0 took over 2 s

**Found by** an independent test of the [comparison by ranges](../arbiter-requests.md#changes), by a model. No release has it.

**Symptom.** Shard 0 had 9.5 MiB of records from before `add-shard`, and sent at 30 Mbit/s. After a restore of shard 1, which had a few matches, all starts and listings failed for as long as that rate lasted.

**Cause.** The scan read the range of shard 0 between the first and the last key of its page. That includes the whole records of shard 0, however few keys the page has. Each retry asked for the same range.

**Fix.** The range is only a filter for the reads of single pointers. A page of up to 500 keys does without it. If it fails for a longer page, the first 500 pointers are read singly, so the scan advances at the cost of one timeout.

**Rejected.** Halving the limit after a timeout needs state across the agents that continue a scan, and still reads all records of shard 0.

**Tests.** `restores_a_few_pointers_without_reading_the_records_between_them`, and `restores_the_pointers_of_a_long_page_if_the_range_of_the_root_fails`, whose relay cuts each reply with a record of shard 0.
