#!/usr/bin/env python3
"""During an outage of the arbiter, a valid token cannot join a playing match whose primary it does not list.

Promise: CORE13, "Protected matches keep playing while the arbiter is down". No promise names joins, so this is a gap in availability.
Trigger: default settings and more than 8 hosts. After the token is issued, the primary moves to a host that it does not list;
the backup is on a host that it lists. Then the arbiter stops. With --control, the token is issued after the move.
Cause: understudy-agent/src/locator.rs answers only from the arbiter, even on the host of the backup, which knows the route.
"""

import base64
import io
import json
import os
import signal
import time

import harness
import library

TIMEOUT_S = 15


def read_integer(stream):
    value = shift = 0
    while (byte := stream.read(1)[0]) & 0x80:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
    return value | byte << shift


def list_agent_ports(token):
    stream = io.BytesIO(base64.urlsafe_b64decode(token.removeprefix("ust1.") + "=="))
    read_integer(stream)
    stream.read(read_integer(stream))
    for _ in range(2 * read_integer(stream)):
        read_integer(stream)
    ports = []
    for _ in range(read_integer(stream)):
        stream.read(16 if read_integer(stream) else 4)
        ports.append(read_integer(stream))
    return ports


def check_promise(cluster):
    cluster.start_hosts(12)
    cluster.start_match(
        "duel", ["--udp", 7777], cluster.compile_program("server", harness.ECHO_SERVER_SOURCE)
    )
    token, first_match = cluster.issue_token("duel"), cluster.get_match("duel")
    hosts = json.loads(cluster.run_command("host", "list", "--json").stdout)
    unlisted_hosts = [
        host["name"]
        for host in hosts
        if int(host["player_address"].rsplit(":", 1)[1]) not in list_agent_ports(token)
    ]
    # A token that lists every host leaves no trigger, so any other host serves.
    target = (unlisted_hosts or [first_match["spare"]])[0]
    cluster.run_command("match", "migrate", "duel", "--from", first_match["backup"], "--to", target)
    cluster.run_command(
        "match", "migrate", "duel", "--from", first_match["primary"], "--to", first_match["backup"]
    )
    match = cluster.get_match("duel")
    assert (match["primary"], match["backup"]) == (target, first_match["backup"]), (
        f"unexpected members: {match}"
    )
    if harness.IS_CONTROL:
        token = cluster.issue_token("duel")
    time.sleep(1)
    os.killpg(int((cluster.state_directory / "arbiter" / "pid").read_text()), signal.SIGKILL)
    client, start_time = library.Client(token), time.monotonic()
    while (
        not client.is_connected and not client.reason and time.monotonic() < start_time + TIMEOUT_S
    ):
        client.poll_socket(20)
        client.read_updates()
    return (
        client.is_connected,
        f"{'connected' if client.is_connected else 'not connected'} after {time.monotonic() - start_time:.1f} s",
    )


harness.run_case(check_promise)
