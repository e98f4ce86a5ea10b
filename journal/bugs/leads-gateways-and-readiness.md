# Leads on gateways and readiness

Independent tests of the connectors and of the operator's tools, run by models, left these leads.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| `/readyz` of a gateway answered `ok` without a registration | It was a constant | It fails 10 s after the last renewal | `readiness_fails_under_a_space_alarm_and_without_a_registration` |
| `/readyz` and `arbiter_reachable` were healthy under etcd's alarm `NOSPACE`, while a restarted agent exited | Both only read | Both also use the alarms in the status probes of the client | The same |
| `add-shard` accepted a peer URL | etcd 3.4 answers clients there without TLS | It refuses a URL that the member list has only for peers | `refuses_a_peer_url_as_an_endpoint` |
| No readiness reached an abstract `NOTIFY_SOCKET` | The crate `sd-notify` took `@NAME` for a path | The datagram is sent directly | `reports_readiness_to_an_abstract_address` |
| The manual had no upgrade steps for gateways | | `docs/outbound.md` has them | |

**Cost.** `UnderstudyArbiterUnreachable` fires under `NOSPACE`, although etcd 3.4 still accepts claims then. A change of the alarm shows after up to 18 s.

These leads changed no code:

| Lead | Result |
|---|---|
| A gateway never registers after a restore of etcd | Fixed as TO3. After `etcdctl snapshot restore` of three members with a new token, a running gateway stayed registered beyond the restored lease |
| A partitioned gateway keeps a backend connection open | It cannot tell a partition from a freeze, through which connections must last. The manual now states the 15 minutes |
| A datagram just before the exit is dropped if no gateway has joined | Seen only with programs that exit before they are protected, whose start fails. No output may leave before that. With an exit after 1 s it arrived. From reading, it is also dropped while a gateway is replaced |
| A backend that keeps sending gets its reset 30 s after an exit with unread input | Intended by G3: an earlier reset could keep it from processing the last request, and a FIN would look like a complete stream |
| UDP flows that wait for a lookup could fill the tasks of a match | A closed flow must still send its datagrams. With the fix of WC2 it waits at most 0.5 s for an address of the last answer |
| An ICMP error changes the source port of a flow | From reading. It needs a hard error, such as a closed port of the backend. The manual now states it |
