# DR2: the state directory of another fleet replaced a match

**Found by** an independent test of restores, run by a model.

**Symptom.** A machine moved from a staging cluster to the fleet and kept its state directory. Its ended match replaced the one of the same name, so `match logs` printed foreign output with exit code 0.
Its revisions also looked like lost writes, so the fleet declared a data loss.

**Cause.** Nothing on the disk named its fleet.

**Fix.** The empty file `fleet-ID` does. Before an agent opens anything, it moves the results, the expiry log and the revoked tokens of another fleet to `other-fleets/ID/`, and those of its own back.
The ID derives from the cluster key, so an ID for which the arbiter has `fleets/ID` counts as an earlier key of this fleet. An equal ID needs no arbiter, so an emptied etcd changes nothing.

**Rejected.**

- The ID in each saved record: downloads, repairs and the expiry would each need the check, and copies without a record have none.
- An ID that the arbiter issues: an emptied etcd would turn every directory into a foreign one.
- Refusing to start: a fleet from one disk image would not come up.
- A symbolic link as the mark: tools that copy a directory fail on a dangling one.

**Cost.** Foreign results take space until an operator deletes them.

**What remains.** A directory that no agent of this release has opened names no fleet, and is adopted. Its matches are listed, and one with a later wall time hides an ended match of its name, without removing it. They have no revision that could suggest a data loss.

**Tests.** `the_results_of_another_fleet_are_kept_apart`, `results_outlast_a_new_cluster_key_and_then_an_empty_etcd`, `each_fleet_finds_only_its_own_state`.
