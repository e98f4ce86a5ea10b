# K28: the memory of an agent was still rising after an hour

**Found by** the project's own soak; see [memory-growth.md](../memory-growth.md). No leak was found, and nothing is changed.

**Method.** Two runs of 3,500 s at `92c286b` shared three cores of a busy machine. Each had four hosts with one shard and a failure timeout of 1 s, and one host that never failed.
The figures are medians of `RssAnon` of its agent, in MiB, sampled every 30 or 60 s.

| Run | Load |
|---|---|
| Churn | `cluster up --retention 10s`. 9,576 matches that exit after 0.7 s; 484 that are joined and stopped, a third after a migration; 289,414 TCP sessions on two lasting matches; 101 kills of the other hosts |
| Failures | `bench soak --profile small --players 8 --matches 12 --hosts 4 --shards 1 --interval 15 --failure-timeout 1 --duration 3500`: 200 failures. P1 to P5 and the three limits on growth held |

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 58 |
|---|---|---|---|---|---|---|
| Churn | 5.19 | 6.00 | 6.15 | 6.27 | 6.34 | 6.34 |

The failures were sampled from minute 15, and gave 7.06, 7.27, 7.43, 7.43 and 7.70 in successive 10 minutes. The agents that were restarted stayed near 4.9 MiB in the churn.

**Result.** Memory does not grow with matches or sessions: the last 20 minutes of the churn added 0.07 MiB for 3,300 matches, 99,000 sessions and 35 restarts.
The collections of the agent were also read; those with a key for each match, session or host have a bound or an expiry. Two fill slowly:

| Memory | Growth | Bound |
|---|---|---|
| The ended sessions of a replica | 84 bytes a session, and 4 after the first 1,024 | 208 KiB. The churn filled it; the original soak, with 110 replicas, had not |
| The replay windows of authenticated datagrams | 2 KiB for each socket that hears a restarted partner | 4,096 windows, or 8 MiB, for each socket |

The windows explain the rise under failures, by calculation: two sockets and 140 restarts give 0.55 MiB, and 0.64 MiB were measured. That run did not reach their bound.
Dropping the window of a replaced agent was rejected, since its captured datagrams could then be replayed.

**A later run** at `e1e800d` had five hosts and `bench load --profile small --players 8 --matches 10 --churn 1 --duration 3000`, with a kill of one of four hosts each minute.
P1 to P5 held for 7.2 million inputs and 2,992 starts, with no drift. From minute 16 on, samples of the fifth agent were between 21 and 24 MiB.

**Tests.** `evicts_idle_streams_and_keeps_the_window_of_an_active_one`, `a_join_cookie_outlasts_the_reasons_of_ended_sessions`.
