# CI1: three tests that each failed once in CI

**Found by** CI, on code between `2517e9da` and the quorum release. Only their names were kept. The fourth test of that list has [its own entry](CI1-migration-whose-target-takes-over.md).

| Test | Repeats on the present code, at a load of about 90 | Cause |
|---|---|---|
| `sends_a_late_claim_in_a_second_request_only_in_a_small_fleet` | 0 failures of 600 | Probably a sibling test in the same process: its fork held the descriptors of connections that this test had closed, on a paused clock. The test has since come to shut them down, and each test has a process of its own. The earlier failure was not reproduced |
| `a_repeated_stop_counts_its_timeout_from_the_first_sigterm` | 0 of 60 | **Unknown.** Two candidates from reading: the test demands exit code 0 of `match logs`, which fails while output is unsaved; and a follower that is copied after the SIGTERM counts the timeout from its copy |
| `a_spare_gives_up_a_fetch_over_a_silent_connection_and_is_replaced` | 0 of 60 | **Unknown.** It demands one order of the members, and the cause of the first failed fetch |

All three are unchanged, and still fail CI if they fail. nextest prints the output of a failed test, and `TestCluster` adds the logs of its agents.
