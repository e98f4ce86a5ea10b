# Stores through a shared mapping were lost

- **Found by** independent tests of files and results, run by a model.
- **Symptom.** After `munmap` of a mapping above half of the memory limit, part of the file read as zeros. With two mappings, a store
  that restored the original byte was lost. No call failed.
- **Cause.** The write-back needed the memory a second time, and stopped at the limit. Two mappings were separate copies, merged by comparing bytes.
- **Fix.** The write-back cannot be refused: the store takes over the memory of the mapping, whose pages are freed after each 4 MiB. Where shared
  mappings overlap and one was writable, they map the same pages of a memory file. A snapshot holds each alias as ordinary pages, and the target
  joins them before it runs.
- **Rejected.** Refusing the second mapping breaks Java, which unmaps only at a collection. Passing a page between the mappings at faults
  cannot serve an instruction that touches both.
- **Tests.** `mappings.rs` in the conformance tests, one of which compares 20,000 random operations with Linux, with a restore after every step.
- **Cost.** At most 256 MiB can have aliases; beyond that `mmap` or `mprotect` gives `ENOMEM` and is reported. The bound exists because the agent's
  poll does not see the memory file, so a program that subverts the runtime can use that much more. Aliased pages are hashed at every
  snapshot. It applies from machine version 3.
