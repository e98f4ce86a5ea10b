# A sleep that ends early, and a file system that is always empty

**Found by** independent tests of the runtime and the file system, run by models. The fixes apply from the third machine version, and have no measured cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A relative `clock_nanosleep` on `CLOCK_REALTIME` ended early by that clock | It followed the monotonic clock, while only the wall clock is slewed | It lasts until both clocks have advanced | `a_relative_sleep_on_the_wall_clock_follows_its_slewing` |
| `statfs` showed the whole memory limit as free | A constant | It subtracts what counts against the limit | `free_space_falls_with_written_files` |

`SEEK_HOLE` still finds only the end of a file. `lseek(2)` allows that, and it agrees with `st_blocks`, which shows no holes either.
