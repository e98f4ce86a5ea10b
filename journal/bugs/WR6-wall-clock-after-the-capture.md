# WR6: the wall clock of a match started late by the time of its capture

**Found by** an independent test of the fixes of K18 and X8, run by a model. With 750,000 system files, the first match of an agent was 3.4 s behind, and caught up at 2%.

**Cause.** The capture of the declared paths and the scan answer the first file request, and the clocks stand still during a request.

**Fix.** The program has not run by then, so the record with the first result sets the wall clock to that of the host. The same case is 0.00 s behind.
A local run reads the wall clock after its capture.

**Tests.** `the_wall_clock_skips_the_capture_and_no_later_file_request`, and on real processes `the_wall_clock_of_a_match_includes_the_duration_of_its_capture`. **Cost.** None.
