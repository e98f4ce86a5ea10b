# The full fleet, again

## The questions

1. **On 40 hosts:** what does a host with 150 primaries spend its CPU on, and which stage of a takeover waits for what, now that the default `system_paths` apply? One machine cannot say, since its agents share their cores and have no network between them. One cell of 40 hosts is the smallest fleet in which a host has as many partners as at full size.
2. **On 400 hosts:** do the changes since [the first table](where-the-time-goes.md) keep P5 with 60,000 matches, how far is the p99 from its floor, and does a restore of etcd end? Only that size has 3,000 claims at once, and the recovery of 60,000 records.
3. **On 16 hosts:** which priorities of heartbeats, shards and match processes shorten the gaps and avoid takeovers without a fault on a busy host? The waits for a core depend on the hypervisor and the network threads of a VM, which local agents lack.
