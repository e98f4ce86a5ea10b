# WH2, WH4: a stop and a start during a long pause

**Found by** an independent check of a record of clients' requests, run by a model.

## WH2: a stop sent no SIGKILL

Both members paused for 11 s during the timeout of a stop. The stop took the listed loss for an end, skipped SIGKILL, and failed with 504 while the match played on.
Now only a recorded end leaves the sequence of signals, and a match that resumes keeps the rest of its timeout.
The test is `a_stop_sends_sigkill_after_its_match_was_listed_as_lost_and_has_resumed`.

## WH4: a start failed, and the match then ran

The named host paused for 9 s, and the command said only that it was down. It now says that the match may still start.
The test is `a_start_on_a_paused_host_says_that_the_match_may_still_start`.

Withdrawing the start through the generation of the name was rejected. The host may have stored the record before it paused, and the documented retry with the same generation would fail with 409.
