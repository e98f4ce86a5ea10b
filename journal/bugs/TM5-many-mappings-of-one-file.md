# TM5: 10,000 mappings of one file stalled a match for 8 s

- **Found by** an independent test of the virtual kernel, run by a model.
- **Cause.** Each `mmap` scanned all views of its file.
- **Fix.** Views are indexed by offset within classes of similar length, with separate classes for writers. Overlaps are listed only if a writer is involved.
- **Rejected.** One maximum length for each file: a single mapping of the whole file would restore the scan.
- **Test.** `a_lookup_visits_only_the_views_near_its_offsets`.
- **Cost.** A few more bytes of state for each view.
