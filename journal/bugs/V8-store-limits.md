# Writes and `malloc` failed far below the memory limit

- **Found by** independent tests of the file system, run by a model.
- **Symptom.** `ENOSPC` and a null from `malloc` after deleting every second of 70,000 files, or after scattered writes under a read-only mapping.
  `ENOSPC` after 4 MiB of records that were 8 MiB apart.
- **Cause.** Each freed extent and each page written into a read-only mapping split a region, until the table was full. An extent of 4 MiB was
  charged as a whole.
- **Fix.** The store is one region with a free list for each extent length. An extent lists its written pages, which alone are charged, and has only
  256 KiB unless it continues written data. A forced write marks its whole region. Short extents everywhere were tried and rejected: each snapshot
  encodes the index, and `keeps_the_state_small_as_the_match_ages` failed.
- **Tests.** `scattered_writes_count_only_their_pages`, `scattered_writes_under_a_mapping_add_no_regions` and `removed_files_add_no_regions`.
- **Cost.** A file that is written out of order has an index with up to 16 times as many entries. It applies from machine version 3.
