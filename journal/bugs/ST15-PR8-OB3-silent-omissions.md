# ST15, PR8, OB3: paths that were accepted and had no effect

**Found by** independent tests, run by models: `cases/storage/declared_system_directory_is_not_copied.py` and `cases/reports/omitted_declared_entries.py`. OB3 was observed in one of them.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| ST15 | `--read /usr/local/games` copied nothing, so a deployment gave `ESTALE`. No directory on the way to a system path was copyable | A read path that is in the system tree is copied | `a_declared_system_directory_is_copied_unless_it_exceeds_the_limit` |
| PR8 | A FIFO, and all below a path of 4,096 bytes, were missing from a declared directory. Both errors were discarded | A FIFO is captured as an empty one, and a long path is opened in parts | `a_fifo_and_a_path_beyond_path_max_are_in_a_tree` |
| OB3 | `hidden_paths = ["~/secret"]` hid a path below the directory of the configuration, and left the secret visible | Each path of `agent.toml` and `gateway.toml` with `~`, `%`, `$` or a wildcard is an error, unless that component exists literally. Other absent entries of `hidden_paths` and `system_paths` are logged | `a_path_that_only_a_shell_would_find_is_rejected` |

**Rejected.** ST15: a refusal beyond the limit of 4 GiB would break starts with `--read /usr/lib` that work today, so such a directory stays in the system tree, with a warning in the log.
PR8: a socket of the host has no listener in the match, and its node would make a `bind` fail that works today. Sockets and devices stay omitted, with a warning in the log.
OB3: the home directory of the agent's user is rarely the one that the operator means, so `~` is not expanded. An absent path is no error, since one file often serves hosts that differ.

**Cost.** `--read` of a large system directory now copies it to each member. An agent whose configuration has such a path does not start until that is corrected. `FileKind` has a new variant.

**Regressions,** which an independent test found in the first fix. BF2: a system directory of 200,000 files exceeded the index of a recording, so the start failed. One that would take half of that, or exceed the free space, now stays in the system tree.
BF3: `cluster up` failed below a directory with `[` in its name, since the check covered the components that exist too.

## ST15 again

The fallback left a declared directory uncopied, and only the log of the agent said so. It is gone: such a directory has the limits that `2517e9da` documents for each declared one, so the limit of 4 GiB no longer applies to it.
It is copied, or the start fails with the cause: the free space, 1,000,000 entries, or the index of a recording. The start of BF2 is thus refused again, now on purpose. `--read /usr/lib` copies gigabytes, and the program sees those files without it.

The test is now `a_declared_system_directory_is_copied_or_refused_with_the_cause`.

A read path that names a socket or a device is refused. One inside a declared directory is still omitted: a refusal would end each start whose directory has a stale socket, and each with `--read /`.
