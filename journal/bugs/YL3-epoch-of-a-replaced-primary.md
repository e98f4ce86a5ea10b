# YL3: the history omitted an epoch whose primary was replaced before output resumed

**Found by** an independent test of the fix of [the history](epoch-without-a-report.md), run by a model.

**Cause.** Only that primary had the report, and it may never learn that its claim was stored.

**Fix.** A backup that wins a claim and holds no report on the previous epoch derives one from that epoch's record. A report with measurements replaces it in every merge.

**Tests.** `epoch_whose_primary_is_replaced_before_output_resumes_is_reported`, which now counts the entries of the published history, and `a_report_with_measurements_replaces_one_without_in_either_order`.

**Cost.** Such an entry has no durations and no replaced host, and the metrics do not count it.
