# Work for the whole fleet on an agent that is cut off

**Found by** an independent test, run by a model. Duties were divided by heartbeats alone, and an agent trusted its own view of the others.

| Id | How it showed | Fix | Test |
|---|---|---|---|
| BO4 | A keeper without etcd left its pool empty for 130 s | `list_operational_hosts` omits an agent that has lost a shard, so others adopt its starts | `other_keepers_continue_the_starts_of_an_agent_without_the_arbiter` |
| BO9 | No `lost` event was written while the agent with the lowest id lacked etcd | The same list chooses that agent | `another_agent_announces_a_loss_while_the_one_with_the_lowest_id_lacks_the_arbiter` |
| BO8 | An agent without peers adopted all starts, failed them, and shut them down: 38 of 50 allocations failed | A start that reports a partition of its own agent is no failure of the template | `a_partitioned_keeper_does_not_fail_the_start_of_another` |
| BO16 | That agent answered a final `pool_empty`, since no match seemed protected to it | It answers `host_unavailable`, so the client asks another | `a_partitioned_agent_does_not_report_a_full_pool_as_empty` |

The first fix of BO8 exempted every `host_unavailable`. A second tester showed that this hid the failures of a template whose named host is down (BR1; `reports_a_template_whose_host_is_unavailable`).

The same list counted agents of `2517e9da` as keepers during an upgrade, although they keep no pools. `predates_quorum` now excludes both earlier releases.
