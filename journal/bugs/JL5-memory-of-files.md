# JL5: placement did not count the memory of files

**Found by** a review of the journal, by a model.

**Cause.** The files of the matches take up to an eighth of `memory_capacity` beside the reservations, and that setting was all physical memory by default. A full host could thus need nine eighths of its memory.

**Fix.** The default is eight ninths of the physical memory, so both fit. A configured value keeps its meaning, and the manual says what it must leave.

**Rejected.** To add the files in memory to the load of a host would break admission. That reserves room for the repairs after the loss of a rack, and cannot know which files those will load, so they could be refused.
To shrink the memory for files as the reservations grow does not work either, since a process keeps the files that it has mapped.

**Cost.** A host without that setting admits 11% less memory.

**Test.** `the_default_reservations_and_the_files_of_the_matches_fit_in_the_physical_memory`.
