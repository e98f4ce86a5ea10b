# Repairs that compare the state

**Problem.** An ended match was settled by its first successful run of the reconciler, and only a restart or the death of a holder caused another. Four bugs were events that this list lacked: a disk that fails under
a running agent (ST1), a rack that returns (ST2), a name lost in a power loss (ST10), and a host with room behind five full ones (ST11). Each repair also listed all hosts in etcd (CR11), and each finished task sorted the whole queue (GR1).

## Design

A run leaves a report: the hosts with whole copies, the number to aim for, and the hosts whose failures keep the results incomplete. `Schedule` compares it with the table of hosts after each run and each change of the table.
A match is due exactly while the table allows more than the report has. A copy counts only if its host has been healthy since before the run began, so a restart during a run needs no special case.

| Question | Options | Choice |
|---|---|---|
| When to look again | More events, as the cases suggested: the next missing one is the next bug. Leave a match unsettled while it is short of its goal: during the outage of one of two racks, every match then reads etcd every 30 s. Compare with the hosts | Compare. It costs a few look-ups for each match and change, whatever the size of the fleet |
| Whether a copy on an `unusable` host counts | Read it back: a full disk passes, but so does a disk that was remounted read-only, and a hung one gives no answer. Never | Never, for the goal. It stays a source, and counts for the quorum of a download. A full disk thus causes one further copy of each of its matches |
| What the scrub checks | A whole run with the stored record: three requests for each match and holder, and a removed match would be copied again. Only the own disk | The own disk. Every copy has a host that checks it, and the others see that host fail |
| Where candidates come from | A shared listing with a maximum age: still one listing for each agent and period. The membership table | The table, for repairs, drains and periodic saves. With fewer than three healthy hosts the quorum may shrink, and a download may have to prove that no host has more; both still ask etcd |
| A lost match | Each run asked all hosts for longer output | Only until it has a manifest. A host with more extends that in its own run, and the last read of a download still asks all |
| Full disks among the candidates | Publish free space: a change of the host record. Try all: 400 writes for each attempt. Try those last that have failed last | The last. The times are shared by all matches of an agent, and an archive that cannot fit is refused before its first byte |

## What failed

The first table had only the healthy hosts, and so missed a quorum that shrinks ([BR3](bugs/BR3-blocked-results-miss-a-smaller-quorum.md)). Whatever a run depends on must be in the comparison.

## What remains

- A repair reads the record of its match, and that of each holder. After the loss of a rack that is a few keys for each affected match and holder, in place of 800.
- A restarted agent still reads the record of each stored match once.
- The load on etcd after the loss of a rack was counted from the code, and not measured on a large fleet.
