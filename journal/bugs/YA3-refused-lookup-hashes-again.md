# YA3: each refused lookup hashed the differing file again

**Found by** an independent test of the fix of WR3, run by a model. With a differing file of 128 MiB and equal size, 200 lookups froze a match for 6.7 s.

**Cause.** A later primary remembered only which held files were equal.

**Fix.** It also remembers a difference, until the version of its file changes.

**Test.** `a_differing_file_is_read_once_for_each_version`. **Cost.** None.
