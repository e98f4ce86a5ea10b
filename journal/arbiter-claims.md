# The cost of a claim, and etcd's election timeout

## Problem

A failover may take 15 ms after detection, with 300 claims from 24 hosts. A rack loss causes 6,000 claims from 380 hosts, and its
freeze may take 200 ms, or 350 ms with the etcd leader. A claim was a read and a compare-and-swap, elections took 300 ms, and seven
delays of arbiter requests overlapped.

Figures are from `measure claims`, in ms from when a claim is due until it has won, pooled over 4 to 10 bursts. They include up to 2 ms
of timer delay. etcd is 3.4.23 with TLS, and the build has `opt-level = 2`. "Loopback" is one 8-core VM with two cores for each member
and two for all clients. "Separate" is a VM for each member and one for all clients, with a round trip of 2 ms. **The VMs were noisy:** the p99 is
in effect the worst burst, and equal runs differed by a factor of up to 3.6. `fac78f5` has most variants as switches, and its parent has home members.

## Roofline

| Burst, separate, 8 cores a member | Requests | p50 | p99 |
|---|---|---|---|
| 6,000 claims in full batches, from 48 clients | 126 | 87 | 139 |
| One claim from each of 380 clients | 484 | 39 | 102 |
| 6,000 claims from 380 clients | 1,100 | 110 | 202 |

etcd applies transactions on one thread, at about 20 µs a claim. So **one cluster needs 120 ms for 6,000 claims and 6 ms for 300,** whatever its
cores, plus two round trips and an fsync. A host usually sends two requests, because its first claim leaves alone. One cluster cannot give a freeze of 200 ms.
The built-in arbiter has about the same rate (p99 145), and neither gRPC nor replication: 300 claims take 5 at the median and 8 at p99.

**The 15 ms are missed on etcd:** 300 claims take 18 at the median on loopback, and 24 on separate VMs.

In a profile, 44% of the apply thread is a copy of the read buffer that etcd 3.4 makes for each transaction. Compares are 22% and puts 16%.
With TLS, etcd serves gRPC through Go's `net/http`, and flushing responses took 16% of the leader's CPU.

## Evidence in place of the read

Every answer renews a timestamp for its shard, and a host without one for 300 ms sends a read. That is 1,300 reads a second for 400 hosts. It also finds a
dead member before a claim does. A store that serves reads but refuses writes, as over its quota, passes this test as it passed the read.

## Each change by itself

The p99 of 6,000 claims on loopback, one run on each of four VMs, unless stated.

| Change | With | Without | Verdict |
|---|---|---|---|
| Claims go to the leader, not a home member; a follower stopped | 344, 327, 353, 467 | 569, 471, 599, 676 | Kept |
| The same with no member stopped, separate | 202 | 340 | |
| Home members, with a check after 20 ms instead of 200; a follower stopped | 625, 755, 703, 626 | 569, 471, 599, 676 | Rejected: 3,000 requests instead of 1,900 |
| After a slow batch the next collects calls; median of 12, separate | 355 | 408 | Kept, on weak evidence |
| A batch is formed again after an election; the leader stopped | 313, 308, 456 | 342, 549, 498 | Kept |
| Statuses wait until the burst is over; median of 12, separate | 355 | 499 at 200 ms; 376 at once, behind the host's own claims | Kept, on weak evidence |
| Requests wait while a starved etcd has no leader; the worst of three bursts with all members on one core | 8.3, 3.1, 6.1 s | 40 s, 3.2 s, never | Kept |
| Two batches in flight | 563, 399, 773, 530 | 546, 304, 424, 385 | Rejected |
| The same for 300 claims, p50 | 19, 22, 23, 20 | 18, 14, 18, 22 | Rejected; four gave 28, 21, 31, 28 |
| A wait of 1 to 2 ms before each batch, 300 claims | 51, 42, 35, 58 | 34, 29, 27, 39 | Rejected |
| A later check for a request that follows a response; median of 12, separate | 355 | 330 | Rejected, though it saved a quarter of the requests |
| A resend when a check is silent for 500 ms, not 1 s (`93e432f`); the leader stopped, median of 8 | 434 | 459 | Rejected: 400 clients failed to register with a starved etcd in 2 runs of 4, against 0 of 6 |
| `--backend-batch-limit=1000`, to bound the read buffer | 546, 304, 424, 385 | 510, 274, 338, 429 | Rejected; 200 gave 420, 298, 393, 347 |

Home members had won in `arbiter-rack-loss.md`, when each claim came with a read. A client cannot tell a dead home member from a slow cluster without a
further request, and requests are the cost.

Removed without a measurement of their own: the delay of reads on suspicion, since there are no such reads; the rounds of status writes; the pause of the
locator that followed its latency; and the resend delay that followed the latest latency, which the latency of the check replaces. Advisory calls still
yield to the claims of their host, as measured there. Claims now have a queue that no read shares.

**The size of a claim.** 400 more bytes of labels gave a p50 of 148 and 152, against 100 to 254 without. An earlier test gained 10 to 30% from 24 bytes
instead of 370. Storing the descriptor under a key of its own would make every record unreadable for released agents, and double the keys of a listing. A second
shard gains more, so the record stays whole.

## The election timeout

The p99 of 300 claims that are due 50 ms after the leader stops, ten times each, with one VM for each column. `strace` delayed each fsync.
In parentheses are the terms beyond one for each stop.

| Added to fsync | 50 ms | 100 ms | 150 ms | 250 ms |
|---|---|---|---|---|
| Nothing | 75 | 121 | 241 | 392 |
| 2 ms | 121 (1) | 154 | 241 | 427 |
| 10 ms | 237 (1) | 293 (1) | 464 (1) | 484 |
| 40 ms | 529 | 607 | 696 | 1,000 |
| 100 ms | **No leader in 30 s** | 1,600 (2) | 1,700 | 1,800 |
| Elections with no fault, in 30 bursts of 6,000 on two cores | 4 | 1 | 0 | 0 |

The heartbeat interval was a tenth of the timeout. No setting that had a leader lost it to a slow fsync alone, in ten bursts each. A vote needs an fsync, so
no candidate wins once that takes twice the timeout. **Chosen: 100 ms.** A spurious election costs about what the longer timeouts add to every real one. Members
of 8 cores had none in the logs of about 100 bursts. A slow fsync hurts at any timeout: with no fault, 300 claims took about ten times its duration.

A client checks a follower after 50 ms. That read is pending when the election ends, and the follower then fails it at once, so the resend follows within a round trip.

etcd 3.4.16 works, but its p99 after the loss of the leader was 1.1 to 1.3 s, against 0.31 to 0.46 s. I suspect that it drops the read of the check.
Debian 12 and conda-forge offered nothing later than 3.4.23, so **3.5 and later are untested.**

## Claims that miss their batch

`measure claims` now submits the claims of a host together, as an agent does, and a share of them 4 to 20 ms later. The runs below alternated, with etcd and all clients on
**four shared cores**, so they compare CPU cost and say little about separate machines. `00d8c37` has the variants as switches. Each figure is the median of the longest claim of five bursts, in ms.

| 6,000 claims, 380 hosts, 2% late | Data in memory | Data on a disk with a slow fsync |
|---|---|---|
| One batch in flight | 336, 609, 600 | 520, 714, 1,296 |
| Two in flight | 438, 881, 739 | |
| One flat transaction, with all compares in one list | 445, 502, 559 (two in flight) | 656, 602, 569 (with the next row) |
| `--backend-batch-limit=500` | 448, 421, 418 (two in flight) | 591, 659, 480 |

For 300 claims of 24 hosts, 10% late, the same figure was 25 ms with one batch and 22 with two, which is within the noise. A trace of a real cluster showed the cost of one batch more clearly:
a late claim took 55 ms, and the others of its host 21. **Chosen: two batches with up to 100 hosts for each shard, and one above that.** The threshold is a guess between the two sizes.

etcd's CPU followed the number of requests, at about 0.9 ms each over all members, and hardly their content. Only 400 to 500 of the 1,300 or more were claims; the rest were checks, probes and normal play.
The flat transaction gained no more than the noise, and fails as a whole if one claim loses. The smaller batch limit gained in memory, but on a disk its further commits took most of that back. Neither was kept, so
**a claim costs etcd what it did.** Each takeover does cost one read less ([after-the-verdict.md](after-the-verdict.md)). Statuses, histories and lookups already yielded, and the traces showed none between a host's verdict and its claims.

## A claim of 1 s after an election

One claim in a benchmark took the resend timeout. A request checked one other member, once. It waited for that timeout if the check failed, as at a member that was restarting, or if the check went to
the dead leader, which is possible for 2 to 4 s after an earlier election. I did not reproduce that claim, so I cannot say which it was. A failed check now moves to the next member at once, all members
are checked if the leader is unknown, and a silent follower is passed over after 225 ms (`03525b7`).

Afterwards, five losses of a rack and the etcd leader among 10 hosts had claims of 121 ms at the median and 152 ms at most (75 claims, one run).
