# A new spare took four times the memory of its match

- **Found by** an independent test of snapshots, run by a model.
- **Symptom.** The agent of a 256 MiB match that writes all its pages in each tick grew by 772 MiB.
- **Cause.** Before the final pause, the page buffer filled free slots for twice its last pass, although those pages had slots.
- **Fix.** It fills at most 16 MiB in advance.
- **Test.** `a_buffer_holds_each_page_once_if_its_passes_do_not_converge`.
- **Cost.** If a match touches more than 16 MiB of further pages in its last tick, the pause includes the page faults for the rest.
