# A declared path with `..` or a symbolic link was read-only or missing

- **Found by** an independent test of files, run by a model.
- **Symptom.** `--working-dir ../game` gave `EACCES` for each write, and so did `--read current` with `current -> v2` if the program used `v2` first.
  A link into `/dev/shm`, `/tmp` or `/var/tmp` gave `ENOENT`. So did a path in `/home` on a host where that is a link.
- **Cause.** The virtual kernel derived ownership, and which of its own directories show host entries, from the text of the paths. The agent resolved them.
- **Fix.** The first file result of a match, `ResolvedPaths`, holds what the agent resolved. Where a virtual directory is a link on the host, its host
  entries are links to the canonical paths. Resolving in the command was rejected: the paths need not exist on the operator's machine.
- **Tests.** `a_declared_path_is_writable_behind_parent_components_and_symbolic_links`, `shows_a_declared_path_in_a_virtual_directory_that_is_a_link_on_the_host`.
- **Cost.** One more step at the start. Earlier recordings have no such result, and replay with the text of the paths.
