# Three outdated tests, and a linker that hung

**Found by** a run of all tests on `2831855c`, which also found [TT2](TT2-learner-of-a-match-on-absent-hosts.md).

| Failure | Cause | Change |
|---|---|---|
| `every_documented_operation_exists_and_requires_its_token` | The restoration of routes added an operation, and the test counts them | It expects 40, and so checks the new one too |
| `restores_the_pointers_of_a_long_page_if_the_range_of_the_root_fails` | A concurrent change began each scan with a page of 500 keys, which reads no range. The 600 keys of the test no longer had a long page | It has 1,100 keys, with the large entry in the second page. It still demands a failed range and all pointers, and deletes those of a scan that was too slow to read a range |
| `only_two_consecutive_late_answers_lengthen_the_lease` | Its first request is at `HostTime(0)`, which the caller uses for no answer, and which the change for [late members](OL1-late-members.md) ignores | Its clock starts 1 ns later, with the same table |
| `rust-lld` slept for 15 minutes while it linked a build script, at a load average of 130 | All 16 workers waited for tasks, and the main thread for them. That fits a lost wake-up of a condition variable. It went on after a debugger had attached and sent a broadcast | None. It is a fault of the toolchain or of glibc 2.36, and was seen once |
