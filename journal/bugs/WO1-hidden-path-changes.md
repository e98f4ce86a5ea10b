# WO1: a match read a hidden path that had changed after its start

**Found by** an independent test of the operator's tools, run by a model. With `--read /`, a match read a secret after a hidden symbolic link was pointed to
a new version, and after `/var/run/secrets` was created behind the link `/var/run`.

**Cause.** A primary resolved the hidden paths once.

**Fix.** It resolves them before each request for a host file, and keeps hiding earlier targets while they exist. Reading a file takes a request for its metadata and a later one for its
content, so a path that is created between the resolution and the lookup is hidden by the second.

**Test.** `hides_each_target_that_a_hidden_path_gets_after_the_start`. **Cost.** A few syscalls for each hidden path in each such request.
