# Contradictions in the manual, and conditions beyond the brief

**Found by** a review of the documented promises, run by a model. Rows that were bugs of the product have entries of their own.

| Row | What is true, and where the manual says so |
|---|---|
| CONFLICT1 | The fleet of 40 VMs exceeded the 3 s by 0.3 s (guarantees, P5) |
| CONFLICT2, 3 | P4 has two exceptions for pauses, and the rest of a lease is 40 ms, 1 s or 2 s by case (guarantees, P4) |
| CONFLICT4 | Two audit scenarios of an earlier commit broke P1 (performance) |
| CONFLICT5, 6 | The freeze is independent of memory only with a replaying spare, which `auto` always uses (architecture) |
| CONFLICT7, 8 | A third rack and one cell are preferences (membership) |
| CONFLICT9 | A match is lost if both members die before a repair has completed (README, guarantees) |
| CONFLICT10 to 16, 25 | The client, outbound and command-line pages state the behaviour of the code |
| CONFLICT17 | Replay needs only the `cpu-` part of the class (checking) |
| CONFLICT18 | A record of another version fails a read, and a listing omits it (arbiter) |
| CONFLICT19 | An entry of the history is lost only after two further failures (operations) |
| CONFLICT20 to 22 | The general statements name their exceptions (command line, compatibility) |
| CONFLICT23 | A second shared mapping fails only for a file without a name, and `O_ASYNC` is accepted and named (files and sockets) |
| CONFLICT24 | System directories are not declared paths, even with `--read` (match processes) |
| CONFLICT26 | A backup stays on a named host (architecture) |
| CONFLICT27 | CPU of other programs never causes a refusal (membership, operations) |
| CONFLICT28 | The performance page has the time of a listing |

Each of LESS1 to LESS19 that still holds has its reason in the guarantees, except LESS7, a limit of the measurements that the README states.
