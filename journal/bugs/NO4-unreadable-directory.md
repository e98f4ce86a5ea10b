# A declared directory that the agent cannot read was empty

An independent test of the operator's tools, run by a model, found it. With agents that have no privilege, a server "loaded 0 ban lists" from a subdirectory of root with mode 0750.

**Cause.** The capture discarded the error of the listing.

**Fix.** Such a directory has no permission bits in the match, so listing or entering it gives `EACCES`. Failing the start was rejected, since a directory such as
`lost+found` is harmless to a program that never opens it.

**Test.** `a_declared_directory_that_the_host_cannot_read_gives_an_error`.

**Cost.** One more syscall for each declared directory at a start.
