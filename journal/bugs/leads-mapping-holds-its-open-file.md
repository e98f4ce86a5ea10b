# `close` released the `flock` of a file that was still mapped

- **Found by** an independent test of the virtual kernel, run by a model.
- **Cause.** A view held a reference to its node. On Linux it holds the open file description.
- **Fix.** The views of an open file hold one reference to it, so its locks last, and `IN_CLOSE_WRITE` waits, until the last `munmap`.
- **Test.** `a_mapping_holds_the_lock_of_its_open_file`.
- **Cost.** The state keeps an open file, with its path, for each mapped library.
