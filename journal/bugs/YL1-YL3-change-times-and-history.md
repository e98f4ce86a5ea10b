# YL1 to YL3: change times that mislead, and a gap in the history

YL2 is closed by [the immutable root](../immutable-root.md), which has replaced the comparison of change times and its tests.

**Found by** an independent test of the fixes of [YA2](YA2-deployment-blocks-new-files.md) and of [the history](epoch-without-a-report.md), run by a model.

**YL1.** After a deployment that renamed a directory, and a drain, a match with `--read /` could create no file.

**Cause.** A rename leaves the change times of the files, so the difference seemed older than the match.

**Fix.** If a directory or link above the file has changed since the start, only contents are refused.

**Test.** `a_deployment_that_renames_a_directory_refuses_only_contents`.

**Cost.** After such a change, names and metadata are those of the new host even if the hosts differed before.

| Open | Effect | Why | Test, expected to fail |
|---|---|---|---|
| YL2 | A `chmod`, or a new file beside a missing one, makes an old difference look like a deployment. The match then reads two versions | A change time does not say what has changed. Ignoring it was tried, and caused YA2 | `an_unrelated_change_does_not_hide_that_hosts_differed_before_the_start` |

[YL3](YL3-epoch-of-a-replaced-primary.md) has its own entry.

Two further fixes of YL2 were considered and not built, because each refuses an ordinary deployment:

- Using the modification and birth times ignores a `chmod`, but also `cp -p` over a file and the rename of a staged one.
- A follower could note that its host lacks a file when the match opens it. A file that only the first primary has, such as the settings of one match, would then always block the creation of files, as in YA2.
