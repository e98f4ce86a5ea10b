#!/usr/bin/env python3
"""B1, and docs/membership.md, Rebalancing: a host that keeps failing is not refilled.

Trigger: four hosts, 40 matches with two players each. The player port of one host is blocked for 60 s, and its peer port works.
Its primaries are replaced once, as documented. With --control the host is also cordoned.

Cause: a takeover for "unreachable_for_players" leaves no mark on the host. Only heartbeat failures count in list_open_partners,
so the rebalancer sees a healthy host without primaries and hands primaries back to it. Each of them freezes until its players
have reported the silence again, and the cycle never ends.
"""

import time

from harness import IS_CONTROL, Players, require_condition, run_case, run_nft

MATCH_COUNT, FAULT_S, FIRST_TAKEOVER_S = 40, 60, 8


def check_freezes(cluster):
    cluster.start_partitionable_hosts(4)
    time.sleep(3)
    names = [f"match-{index}" for index in range(MATCH_COUNT)]
    for name in names:
        cluster.start_match(name)
    cluster.start_proxy({name: 14000 + index for index, name in enumerate(names)})
    players = Players(list(range(14000, 14000 + MATCH_COUNT)) * 2, input_rate=5)
    time.sleep(5)
    primary_count = sum(match["primary"] == "host-1" for match in cluster.list_matches())
    require_condition(primary_count, "a primary on host-1")
    if IS_CONTROL:
        cluster.run_command("host", "cordon", "host-1")
    port, fault_time = cluster.get_port("host-1", "player"), time.monotonic()
    run_nft(
        f"add rule inet test faults udp dport {port} drop\nadd rule inet test faults udp sport {port} drop\n"
    )
    time.sleep(FAULT_S)
    counts = [
        sum(start > fault_time + FIRST_TAKEOVER_S and length > 1.5 for start, length in player.gaps)
        for player in players[:MATCH_COUNT]
    ]
    return sum(counts) > primary_count, (
        f"{sum(counts)} further freezes above 1.5 s in {sum(map(bool, counts))} matches, up to {max(counts)} in one, "
        f"after the takeover of the {primary_count} primaries of the host (limit {primary_count})"
    )


run_case(check_freezes)
