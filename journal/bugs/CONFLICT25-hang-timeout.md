# `--hang-timeout` had two descriptions

**Found by** a comparison of the manual's pages, by a model. The help and the page of the commands said that it limits the CPU time of a step, and the page on
compatibility that it limits a thread without a syscall.

**Cause.** The runtime does the latter, as its message says. A limit on the step was rejected: it would abort a program that is loading and makes syscalls, and
syscalls advance the clock until the step ends.

**Fix.** The help, the API and the manual describe the runtime. **Test.** `an_endless_loop_ends_the_match_with_a_reason`. **Cost.** None.
