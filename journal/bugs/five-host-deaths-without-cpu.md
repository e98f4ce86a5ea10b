# The tests of five host deaths fail without CPU

**Symptom.** Both `matches_survive_five_host_deaths_*` tests failed on P5 together, twice, on the code of `1b24ac6d` and shortly before it. The machine had a load average of 160 to 180.

**Cause.** Other work ran in cgroups with 6 to 30 times their CPU weight. In the run that was kept, the first three failures froze no match for over 84 ms. From the minute in which such a job began, the bots themselves sent their inputs up to 12 s late.

**Check.** The same benchmark was limited to half a core for 25 s after its second failure. `303c32bb`, which has none of the changes of speed, then broke P5 562 times, with bots up to 8 s late. `1b24ac6d` broke it 67 times. P1 to P4 held in both.

The tests are unchanged. They need the cores that the configuration of the test runner reserves for them.
