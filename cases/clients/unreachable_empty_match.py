#!/usr/bin/env python3
"""A match without players cannot be joined for as long as players cannot reach its primary.

Promise: CLIENT9, "The backup takes over when more than half of the players report 1 to 15 s of silence". No promise
covers players that are still joining, so this is a gap in availability.
Trigger: all player traffic of the host of the primary is dropped, its other traffic is not, and then four players join.
With --control they join before the fault, and the backup takes over.
Cause: a standby drops the joins of unknown sessions (understudy-core/src/session/receive.rs:56), and only
sessions report silence (receive.rs:181), so nothing asks for a takeover.
"""

import json
import subprocess
import time

import harness
import library

PLAYER_COUNT = 4
TIMEOUT_S = 35


def exchange_messages(clients, timeout_s):
    """Returns the number of clients that received the echo of a new input."""
    pending_clients, deadline = set(clients), time.monotonic() + timeout_s
    for client in clients:
        client.send_input(b"request")
    while time.monotonic() < deadline and any(not client.reason for client in pending_clients):
        for client in clients:
            client.poll_socket(2)
            if client.read_updates():
                pending_clients.discard(client)
    return len(clients) - len(pending_clients)


def check_promise(cluster):
    cluster.start_hosts(4)
    cluster.start_match(
        "duel", ["--udp", 7777], cluster.compile_program("server", harness.ECHO_SERVER_SOURCE)
    )
    tokens = cluster.issue_token("duel", "--count", PLAYER_COUNT).split()
    if harness.IS_CONTROL:
        clients = [library.Client(token) for token in tokens]
        assert exchange_messages(clients, 10) == PLAYER_COUNT, (
            "a player did not join before the fault"
        )
    primary = cluster.get_match("duel")["primary"]
    hosts = json.loads(cluster.run_command("host", "list", "--json").stdout)
    port = next(host["player_address"] for host in hosts if host["name"] == primary).rsplit(":", 1)[
        1
    ]
    subprocess.run(
        [
            "nft",
            (
                "add table inet case; add chain inet case input { type filter hook input priority 0; }; "
                f"add rule inet case input udp dport {port} drop; add rule inet case input udp sport {port} drop"
            ),
        ],
        check=True,
    )
    if not harness.IS_CONTROL:
        clients = [library.Client(token) for token in tokens]
    start_time = time.monotonic()
    served_count = exchange_messages(clients, TIMEOUT_S)
    elapsed_s, match = time.monotonic() - start_time, cluster.get_match("duel")
    reasons = sorted({client.reason for client in clients if client.reason})
    return served_count == PLAYER_COUNT, (
        f"{served_count} of {PLAYER_COUNT} players served after {elapsed_s:.1f} s; "
        f"disconnections {reasons}; state {match['state']}, epoch {match['epoch']}"
    )


harness.run_case(check_promise)
