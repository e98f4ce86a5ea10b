"""During an outage of the arbiter, a proxy with an old cached route cannot join a playing match that a fresh proxy can join.

Promise: none names joins during an outage. The nearest are CORE13, "Protected matches keep playing while the arbiter is down", and
PROXY2, the proxy "needs only a token".

Trigger: default settings. A client uses the proxy and leaves. Two migrations move the match off the three hosts of its route. The
arbiter then stops, and a client connects. With --control no client has used the proxy before, so it has no route.

Cause: Listener::create_connection (understudy-proxy/src/listener.rs) passes on the cached route, however old. Discovery::queue_retry
(understudy-client/src/connection/discovery.rs) sends joins to the agents of the token only while it knows no primary.
"""

import os
import signal
import socket
import time

import harness


def exchange_request():
    try:
        with socket.create_connection(("127.0.0.1", 9001), timeout=20) as connection:
            connection.send(b"status")
            return connection.recv(100) == b"status"
    except (ConnectionError, TimeoutError):
        return False


def check_promise(cluster):
    server_path = cluster.compile_program("server", harness.ECHO_SERVER_SOURCE)
    cluster.start_hosts(6)
    cluster.start_match("duel", ["--udp", 7777, "--tcp", 7777], server_path)
    cluster.start_proxy("duel=127.0.0.1:9001", "--token", cluster.issue_token("duel"))
    time.sleep(2)
    assert harness.IS_CONTROL or exchange_request()
    time.sleep(0.5)
    hosts = [f"host-{index}" for index in range(1, 7)]
    for host in [
        host for host in hosts if "duel" not in cluster.run_command("host", "replicas", host).stdout
    ][:2]:
        cluster.run_command("match", "migrate", "duel", "--to", host)
    time.sleep(1)
    os.kill(int((cluster.state_directory / "arbiter" / "pid").read_text()), signal.SIGSTOP)
    started_at = time.monotonic()
    has_joined = exchange_request()
    return has_joined, f"joined: {has_joined} after {time.monotonic() - started_at:.1f} s"


harness.run_case(check_promise)
