# Replacing many small mappings crashed every replica

- **Found by** an independent test of the runtime, run by a model.
- **Symptom.** A server that replaced 300 of 80,000 small mappings in each tick lost its match, because all replicas reached `vm.max_map_count`.
- **Cause.** The region table merged mappings that Linux kept apart: a new mapping was not registered with userfaultfd like its neighbours, and
  after its first write it could never merge. Mappings that `mremap` has moved never merge either.
- **Fix.** Every anonymous mapping is registered when it is made. The runtime also counts its mapping calls, reads `/proc/self/maps` when they
  may have reached 60,000 mappings, and copies the shortest fragments of a region into one mapping until 50,000 remain. The program cannot observe either.
- **Rejected.** One reserved host mapping for the whole guest range: its holes count as mappings too, and it does not help with `mremap`.
- **Test.** `a_region_survives_more_fragments_than_the_host_has_mappings`.
- **Cost.** One `ioctl` for each anonymous mapping. A program with that many fragments pauses for a merge after each 5,000 mapping calls.
