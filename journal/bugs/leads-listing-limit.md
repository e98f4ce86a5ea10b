# A system directory of 1,000,001 entries gave no `EOVERFLOW`

**Found by** an independent test of the file system, run by a model. The listing was correct, but the manual names a limit of 1,000,000.

**Cause.** The limit was checked before each part of a listing, so the last part could exceed it.

**Fix.** It is also checked after the last part.

**Test.** `a_system_directory_overflows_with_the_first_entry_beyond_its_limit`. **Cost.** None.
