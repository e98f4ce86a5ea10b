# CL3: the memory that is exempt for unread inputs never fell

**Found by** a model that read the fix of WI2. After 1,000 uploads were read, their 240 MB stayed exempt, so stacks and `MAP_NORESERVE` mappings could exceed the memory limit by as much. No loss of data was found.

**Cause.** The exemption was the peak of all input memory, although a read returns pages of the store to the host.

**Fix.** While inputs are in the store, the virtual kernel lowers the exemption once a second, to their pages plus the peak of the heap.

**Test.** `the_exempt_memory_falls_once_the_inputs_are_read`.

**Cost.** One pass over the sockets a second during such a backlog. The peak of the heap stays exempt, since the allocator may keep it.
