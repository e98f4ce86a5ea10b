# The room for a second spare ignored cgroup limits and disk space

**Found by** a reading of the code by a model. Under `MemoryMax=` or in a container, second spares could make the kernel kill a member. Their files could fill the disk, which makes a host unusable.

**Cause.** Admission and eviction read only `/proc/meminfo` and the CPU.

**Fix.** Both apply the same shares to the limit of each cgroup of the agent and of its ancestors, in both versions. So does the check for a successor on the host of its member.
They keep a reserve on the disk, and admission counts the output and the files of the match. Below the reserve, the sweep removes copies that both members have without a wait for `retention`.
Memory is measured once a second, so a second spare also has the highest `oom_score_adj`.

**Limit.** The cached files of an ended second spare stay for `retention`. They were admitted only above twice the reserve.

**Tests.** `a_host_near_the_memory_limit_of_its_cgroup_ends_second_spares`, `only_a_second_spare_has_the_highest_oom_score`, `a_host_with_a_nearly_full_disk_ends_second_spares_and_frees_their_output`,
`a_host_refuses_a_second_spare_whose_output_or_files_would_nearly_fill_its_disk`. The cgroup files are simulated; no test has run under a real limit.

**Cost.** Such hosts hold fewer second spares. A transfer request has one more number.
