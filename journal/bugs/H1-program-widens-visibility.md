# H1: a script reads any host file through its `#!` line, and linked credentials are readable

**Found by** an independent test of the guards, run by a model. `#!/usr/bin/env -S -u /path/to/secret /bin/sh` printed an operator token of mode 0600.
With `--read /`, a match printed a cluster key that was a symbolic link out of `credentials_directory`. The same test suspected a `lib` link beside a program.

**Cause.** Paths that the untrusted program names got the same full access as those that the operator names, and the argument of `-u` passed for the
interpreter. Only the credentials directory was hidden, not the targets of its links.

**Fix.** An interpreter must be an executable ELF file or script, and the options of `env` are parsed; only the `env` of the system counts as `env`. That alone
would still show a private executable script, so an interpreter and its installation show only world-readable files. An installation entry that is a link out of
its prefix declares nothing. The secret files of the credentials, and the entries of the state directory, are hidden by their resolved paths.

A second independent test, run by a model, got past the first parser with `\_`, which `env` takes for a space. A line with an escape or a variable declares nothing, and
after an assignment the command must be a name in the operator's `PATH`, since `LD_PRELOAD` would run the script's code in any program. So only what really runs as the interpreter is
declared. Requiring world-searchable ancestors too was rejected: it would refuse every interpreter in a home directory, which the manual allows.

**Tests.** `a_script_cannot_name_a_file_as_its_interpreter_to_read_it`, `shows_the_private_files_of_an_interpreter_only_if_they_are_declared`,
`a_link_beside_the_program_does_not_show_a_target_outside_its_installation`, `a_match_cannot_read_the_target_of_a_linked_credential`.
The interpreter in `shows_the_installations_of_an_interpreter_behind_symbolic_links` was a text file, and became an executable; its assertions are the same.

**Cost.** An interpreter that was installed with a umask of 077 needs `--read`. The start says so.
