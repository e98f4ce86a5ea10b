# A lost match returned no output while its spare had all of it

An independent test of files and results, run by a model, found it. Both members lost power and restarted. `match logs` returned 0 bytes with exit code 0.

**Cause.** Other hosts were asked only for bytes below a length that a member had reported.

**Fix.** For a lost match, the spare and former members count for the length too, since they store only committed bytes. One request for the
recording returns the longest copy, not only the first.

**Test.** `a_lost_match_has_the_output_of_its_spare`.

**Cost.** A download of a lost match asks more hosts.
