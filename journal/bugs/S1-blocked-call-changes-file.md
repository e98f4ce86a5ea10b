# A blocked call moved to the next file with its descriptor number

- **Found by** an independent test of the player sockets, run by a model.
- **Symptom.** A server with a thread for each player evicted one player and accepted the next under the same descriptor number. The blocked
  `send` then delivered 3.5 MB to the wrong player, and the blocked `recv` read that player's input.
- **Cause.** A blocked syscall is repeated with its original arguments, and held no reference to its file.
- **Fix.** A syscall that blocks takes a counted reference to the files of its descriptor arguments, and its repetitions resolve those
  descriptors to those files. As on Linux, a `close` then takes effect when the call ends. `poll` and `select` hold their files too, but resolve
  their sets again after a wake-up, and `select` reports a descriptor that was closed meanwhile as ready; an experiment on Linux confirmed both.
  Failing the call with `EBADF` at the `close` was rejected, because Linux completes it.
- **Tests.** `closed_descriptors.rs` in `crates/understudy-kernel/tests/behaviour/`.
- **Cost.** Two counter updates for each file of a call that blocks. It applies from machine version 3.
