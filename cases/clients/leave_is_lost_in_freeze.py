"""A client that closes during a freeze of 2 s reports Left, but its session stays for 30 s and blocks its token.

Promise: CLIENT16, "close leaves once the inputs are acknowledged, or after 5 s"; CLIENT7 lets only the session of a crashed client
count for 30 s more.

Trigger: default settings. The primary crashes while the arbiter pauses for 2 s, as in an election, and the player calls close.
With --control the arbiter does not pause.

Cause: advance_closing (understudy-client/src/connection/transmit.rs) gives up after MAX_LEAVE_ATTEMPT_COUNT attempts, which take
about 1 s on a short path, and reports CloseReason::Left. A freeze may last 3 s (P5).
"""

import os
import signal
import threading
import time

import harness
import library


def poll_until(client, predicate):
    deadline = time.monotonic() + 15
    while not predicate():
        assert time.monotonic() < deadline, "the client has made no progress within 15 s"
        client.poll_socket(10)
        client.read_updates()


def try_join(token):
    client = library.Client(token)
    poll_until(client, lambda: client.is_connected or client.reason)
    return client.is_connected


def check_promise(cluster):
    server_path = cluster.compile_program("server", harness.ECHO_SERVER_SOURCE)
    cluster.start_hosts(3)
    cluster.start_match("duel", ["--udp", 7777, "--primary-host", "host-1"], server_path)
    token = cluster.issue_token("duel")
    client = library.Client(token)
    for _ in range(30):
        client.send_input(b"input")
        input_count = client.get_status().acknowledged_input_count + 1
        poll_until(client, lambda: client.get_status().acknowledged_input_count == input_count)
    time.sleep(1)

    if not harness.IS_CONTROL:
        arbiter_pid = int((cluster.state_directory / "arbiter" / "pid").read_text())
        os.kill(arbiter_pid, signal.SIGSTOP)
        threading.Timer(2, os.kill, [arbiter_pid, signal.SIGCONT]).start()
    cluster.signal_host("host-1", signal.SIGKILL)
    closed_at = time.monotonic()
    client.close_session()
    poll_until(client, lambda: client.reason)
    report_delay_s = time.monotonic() - closed_at
    assert harness.wait_until(lambda: try_join(token), 60, 0.25)
    join_delay_s = time.monotonic() - closed_at
    return (
        join_delay_s < 10,
        f"{client.reason} after {report_delay_s:.1f} s; the token admits a new session after {join_delay_s:.1f} s",
    )


harness.run_case(check_promise)
