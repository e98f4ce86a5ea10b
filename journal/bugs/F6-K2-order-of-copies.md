# F6 and K2: copies delay each other, and are discarded

**Found by** an independent test of a fleet under constant pauses, run by a model. Only 55 of 2,057 foreground copies completed. One copy that needs 1.8 s took up to 4.8 s beside background copies.

**Causes.**

- All foreground copies of a host shared its link equally, so none ended within a pause of 2 s.
- A withdrawn repair forgot its target, and the next copy went elsewhere.
- Background copies yielded for 20 ms after each foreground chunk. Below 52 Mbit/s the chunks are further apart.

**Fix.**

- `RepairSchedule` orders the chunks: small matches first, then by age. Each copy still prepares its target at once, and reports progress while it waits.
  A copy that is idle for 50 ms, or has sent for 3 s, delays no other. One more copy sends for each 50 MiB/s of measured rate.
- A copy that has sent half of the memory is continued for the next spare. A backup names its target in `PartialCopy`.
- Background copies yield until the foreground copy ends or stalls. They send one chunk a second meanwhile, and a target that yields sends keepalives.

**Rejected.** A queue before the start of a copy would serialize round trips and process starts, and one stalled target would delay all. A fixed limit of one would leave a link of 10 Gbit/s mostly idle.

**Three leads, fixed with it.**

| Lead | Fix | Test |
|---|---|---|
| A spare was dismissed for its own offer, if a `HasSpare` refusal had just named it | The offer continues the attachment | `spare_that_a_refusal_has_named_is_not_dismissed_for_its_offer` |
| Incremental copies could starve whole ones | One whole copy always runs | `incremental_transfers_do_not_starve_a_whole_copy` |
| A backup that retired within a batch left its process with deferred outputs | A completed replica starts no deferral | None; found by reading, and not reproduced |

The random campaign with seed 605 had left a drifting match without a spare for 32 s. With drift, seeds 605 to 607 now end with a spare for every match.

**Tests.** `repairs_of_one_host_complete_one_after_another`, `copy_of_a_withdrawn_repair_is_continued_for_the_next_spare`, and those in `transfer/repairs.rs`.
The case of F6 froze for 2.1 to 2.4 s in five runs of a debug build. Before, five of nine runs exceeded 3 s.

**Cost.** A large match waits for the smaller ones of its host. Spares are made more slowly during repairs.
