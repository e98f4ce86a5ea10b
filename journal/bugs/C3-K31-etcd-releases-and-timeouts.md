# C3, K31: later releases of etcd, and its default timeouts

**Found by** the project's own manual, which recommended etcd 3.5.13 although only 3.4 was tested.

## C3: tested, and nothing failed

Debian 12 has etcd 3.4.23, and conda-forge had no release after 3.4.16. `scripts/test-etcd trixie` runs the 72 tests of `understudy-arbiter` against etcd 3.5.16 of Debian 13, and all pass.
`scripts/test` does not call it, since the binary of another Debian release can need a later C library at any update. Whole clusters were not run with it, and 3.6 is untested.

## K31: no fix is possible in Understudy

With etcd's default timeouts an election takes over a second, and each split vote as long again. No claim can commit meanwhile, and output without a claim would break P4.
A client can neither shorten nor start an election. The client resends as soon as one ends, and `cluster init` writes the short timeouts.
P5 counts from the return of the quorum. The audit runs the default timeouts in `fail_racks_with_default_etcd_timeouts`.

## Related leads

| Lead | Result |
|---|---|
| A new client is unavailable with half of its endpoints down | Only if the cluster that answers does not advertise the other URLs. That is exactly what an endpoint of [another cluster](L8-endpoint-of-another-cluster.md) looks like, so it stays. `refuses_half_of_the_endpoints_if_their_cluster_does_not_list_the_others` checks that the error names the cause |
| Each restart of an agent lists all matches | It costs one listing, and no promise depends on it. Skipping it after a complete drain was rejected: a record can name a host that has no replica, and its loss would then go unrecorded |
| The built-in arbiter kept the default limit on descriptors | It now raises it, as the other daemons do |
| A TLS file for etcd with a byte order mark was refused | It is now decoded as the other files of an agent are. `reads_tls_files_with_a_byte_order_mark` |
