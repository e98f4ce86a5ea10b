# ZK1 to ZK6, ZL1, ZL2, ZL4 and ZL5: gaps in the fixes of locks and of placement

**Found by** independent tests of those fixes, run by a model. This is its report. The other files with these ids have the fixes and their tests.

| Id | Program or fault | Cause | Fix to try |
|---|---|---|---|
| ZK1 | `lock; poll; unlock; sem_post` in a loop | `Handoffs::last_wake` holds one wake-up | Keep the record in the woken thread |
| ZK2 | `while (flag.exchange(true)) usleep(100);`, after an unrelated spin | Any spin reverses the guess of which value is free | Reverse it only if the spin reads that lock |
| ZK3 | The same with a lock that is free at `true` | The first guess is wrong, and a sleep is no evidence | Alternate the stop of a poller |
| ZK4 | `while (permits.fetch_sub(1) <= 0) permits++;` with `-O0` | The waiter's loop counts as taking locks, so the guess stays | Before an abort, stop each spin at the other values of its lock |
| ZK5 | `while (word.fetch_or(1) & 1);` and `word = 0` | `lock bts` ranks below the releasing `xchg` | The same |
| ZK6 | `sem_post` under a spinlock, then `sem_trywait` | The lowered futex passes for a lock that was taken back | Stop yielding to a thread once that has led to a spin |
| ZL1 | The host of a rebalanced backup loses etcd | The rebalancer sets `is_backup_host_named` | Set it only for commands |
| ZL2 | A host loses only an added shard | Isolation is inferred from liveness records, which are in shard 0 | Publish the shards that a host cannot reach |
| ZL4 | One of two racks accepts no link | The first backup needs another rack, whatever its links | Apply that rule after the ranking by links |
| ZL5 | An agent without links serves a start | It chooses itself as the primary | Rank its own host last |

ZK2, ZK3, ZK4 and ZK6 are regressions of the fix of ZC3 and ZC4. It stays, since those bugs aborted or hung programs with `pthread_spin_lock`, `pthread_mutex_t` and Rust's `Mutex`.
