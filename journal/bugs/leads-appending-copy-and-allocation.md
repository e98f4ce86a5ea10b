# A copy to a file with `O_APPEND`, and an allocation without an event

**Found by** an independent test of the connectors, run by a model, which wrote no script. The fixes apply from the third machine version, and have no cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `sendfile` and `copy_file_range` wrote to a file with `O_APPEND` | They did not check the flag | `EINVAL` and `EBADF`, as on Linux | `a_copy_to_a_file_that_appends_fails` |
| `fallocate` that kept the size gave no `inotify` event | Only a resize was reported | It gives `IN_MODIFY` | `an_allocation_that_keeps_the_size_is_reported_as_a_modification` |

The same test saw that Node has no birth time of a file. `statx` leaves it out of its mask, as Linux does on a file system that stores none.
