# A lost match returned no output while the host of its spare was paused

An independent test of the fixes for results, run by a model, found it. Both members had lost power, and `match logs` exited with 0 after 0 of 2,313 bytes.

**Cause.** Only the failure of a member's host counted.

**Fix.** For a lost match, an unavailable spare counts too: the command prints the longest available copy and then fails.

**Test.** `a_lost_match_has_the_output_of_its_spare`.

**Cost.** The command also fails while the spare's host is down and the members have everything, since nothing shows that they do.
