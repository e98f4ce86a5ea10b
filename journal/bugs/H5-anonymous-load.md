# H5: a client without a token delays failovers, freezes matches, or locks out operators

**Found by** an independent test of the guards, run by a model, in four forms.

| Form | Cause | Fix | Test |
|---|---|---|---|
| A flood of requests delayed a claim by 6 to 9 s | Requests and the arbiter client shared one run queue | Connections and handlers run on four threads of their own. Tasks and sockets that a handler creates stay on the runtime of the agent, because a lazily opened connection to an arbiter shard later carries claims | `a_request_occupies_no_thread_of_the_agent_and_its_tasks_none_of_the_api` |
| A burst of `/metrics` froze 150 matches for 0.9 s | Each request visited every replica, and a shard empties its mailbox before it advances one | Concurrent requests for `/metrics` or `/readyz` share one sample, at most 50 a second. A mailbox holds one visit of all replicas at a time, whoever asks | `concurrent_requests_share_a_computation_and_a_later_one_does_not`, `queues_one_visit_of_all_replicas_at_a_time` |
| 2,048 idle connections locked out the API | The newest connection was refused | The oldest connection that has not presented the token is closed | `silent_connections_do_not_exclude_an_operator` |
| Idle connections took all descriptors of a gateway | Its metrics server had no bound | The same listener, with 64 connections. The link listener had its own copy of that rule, and shares it | `a_gateway_closes_the_oldest_of_many_connections_for_metrics` |

A cache with a lifetime was rejected for the samples: a script that reads `/readyz` or `/metrics` just after a command would get the state before it.
A request takes only a sample that started after its arrival.

**Cost.** Four more threads in an agent. A request for `/metrics` or `/readyz` that follows another within 20 ms waits for the rest of that time.
