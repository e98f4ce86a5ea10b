# TM3: a futex wake missed a waiter in another mapping

- **Found by** an independent test of the virtual kernel, run by a model.
- **Symptom.** `sem_post` through one shared mapping of a file did not wake `sem_wait` in another.
- **Cause.** The address identified a futex, although the fix of V2 allows the same bytes at two addresses.
- **Fix.** A waiter without `FUTEX_PRIVATE_FLAG` in a shared view is identified by file and offset, for wakes, requeues, priority inheritance and robust lists.
- **Test.** `a_shared_futex_is_the_same_in_every_mapping_of_its_file`.
- **Cost.** A lookup in the table of views for each process-shared operation.
