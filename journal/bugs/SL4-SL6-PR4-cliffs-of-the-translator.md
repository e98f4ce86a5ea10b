# SL4, SL5, SL6 and PR4: costs that grew without a bound

**Found** by an independent test of `2517e9da`: `large_hot_code.py` and `spin_probe_cost.py` in `cases/slices/`, and `cases/reports/counters_beside_code.py`.

| Bug | Cause | Fix | Before | After |
|---|---|---|---|---|
| SL4, pages | The cache was flushed at 2,048 write-protected ranges, and so in every round | Beyond 1,536 ranges, the blocks of a further page compare their bytes | 1.5 ticks a second | 30 |
| PR4 | A page lost its protection after 64 changes in 256 ms of CPU, which none of 200 pages reached, and regained it in each period | After 512 changes of all pages, a second change suffices. The time without protection doubles up to 16 s | 19,391 ns a call | 51 ns |
| SL5, SL6 | The proof of a spin write-protected all memory twice, which also ended the watch of all writable code | The written pages follow from the decoded instruction. Only one with an uncertain address protects all memory | 5.9 ticks a second with 1 GiB | 30 |

The copied pages are those that would have faulted, and the kind of a block is invisible to the program, so none of this needs a machine version. The mode `branches` of SL4 already passed, since blocks share the code after a forward jump.

**Rejected.** Protecting the gaps between pages of code would make every write to data there fault. Evicting the oldest part of a full cache gains nothing for code that runs in a cycle.

**The rest of SL4.** Hot code whose translation exceeded 22 MiB was still translated again in every round. A tick thread escapes that by becoming native, and a worker does not.
The best eviction for a cycle keeps most of the cache and reuses its last part. That was not built: translating code takes about a hundred times as long as running it, so a tenth that does not fit still costs ten rounds.
The cache now grows by 22 MiB of code, up to 88 MiB, if it fills again within a minute of CPU time and most of its blocks are still valid. It takes only memory that is within the limit of the match and not resident, and is freed when the program needs that.
Twelve rounds through 15 MB of generated code took 1.7 s instead of 8.4 s. Four units keep the process below the margin at which the supervisor kills it. Beyond them, or without 96 MiB of free memory, the cliff remains. `growth.rs` has the tests of the rule.

**Tests.** `changes_take_a_small_share_of_the_time_for_any_number_of_pages` checks the rule of PR4. `check_scattered_code` in `unusual_instructions.c` and the tests of spins and locks check the results of the new paths. Only the cases measure the speed of SL4 to SL6.
