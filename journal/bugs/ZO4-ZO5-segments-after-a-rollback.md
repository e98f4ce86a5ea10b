# ZO4 and the rest of ZO5: stored output after a rollback

**Found by** an independent test of the operator's tools, run by a model.

## ZO4: release 0.1.0 served a truncated output or recording

**Cause.** It reads only the first segment of a copy, and ignores the recorded length.

**Fix.** Before an agent exits, it joins the segments of each copy without gaps in a new file, which replaces the first segment after a sync. An append in place could leave unchecked bytes after a power loss.

**Tests.** `the_only_file_that_release_0_1_0_reads_has_all_output`, `a_later_run_reads_all_of_a_copy_whether_or_not_its_join_has_timed_out`.

**Cost.** An exit copies for up to 3 s, and waits up to 5 s more for a slow disk. A joined copy counts as changed, so its directory can stay for another `retention` time.

**Open.** Segments remain after a crash, on a full disk and beyond that time. A copy with a gap also passes as whole: release 0.1.0 has no stored form for an incomplete one, and
hiding the first segment would hide it from 0.2.0 too. `release_0_1_0_takes_no_prefix_before_a_gap_for_all_output` is expected to fail.

## ZO5: after a crash and a rollback, an upgrade cut what 0.2.0 had appended

**Cause.** Bytes beyond the last checksum looked like those of a power loss.

**Fix.** The name of a run includes the boot of the kernel. A checksum is written before its bytes, so within one boot only an earlier release leaves bytes without one.
They are kept if all checksums match and no byte is zero, since a disk that is detached can leave zeros without a reboot.

**Test.** `text_that_release_0_2_0_appends_after_a_crash_of_the_agent_is_kept`. **Cost.** None.

**Open.** After a reboot, and for recordings, nothing tells those bytes from damage. Keeping them would bring back R2, which served wrong bytes; now a download names the gap if no other copy fills it.
`bytes_that_release_0_2_0_appends_after_a_crash_of_the_host_are_kept` is expected to fail.

**Closed** by the redesign in [results.md](../results.md), which has deleted the code and the tests that this page names.
