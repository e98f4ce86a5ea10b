"""On SIGTERM the proxy exits without a leave for a player that has an unacknowledged input.

Promise: PROXY6, "Players leave on SIGINT or SIGTERM".

Trigger: default settings, no fault. The program has not yet read one input of a TCP player, as in a login queue, when the
proxy gets SIGTERM. The session stays for 30 s, so a restarted proxy with the same token (default session limit: 1) is refused
for that time. With --control the client sends nothing.

Cause: Connection::close waits 5 s for the acknowledgement before it sends the leave (LINGER_TIMEOUT in
understudy-client/src/connection/mod.rs), but the worker returns after 2 s (STOP_TIMEOUT in understudy-proxy/src/worker.rs).
"""

import socket
import time

import harness

SERVER_SOURCE = r"""
int main(void) {
    int listener = bind_port(SOCK_STREAM, 7777);
    for (;;) write(accept(listener, 0, 0), "queued\n", 7);
}
"""


def join_queue():
    try:
        connection = socket.create_connection(("127.0.0.1", 9001), timeout=10)
        return connection if connection.recv(100) else None
    except ConnectionResetError:
        return None


def check_promise(cluster):
    server_path = cluster.compile_program("server", SERVER_SOURCE)
    cluster.start_hosts(3)
    cluster.start_match("duel", ["--tcp", 7777], server_path)
    arguments = ["duel=127.0.0.1:9001", "--token", cluster.issue_token("duel")]
    proxy = cluster.start_proxy(*arguments)
    connection = join_queue()
    assert connection
    if not harness.IS_CONTROL:
        connection.send(b"login\n")
    time.sleep(0.5)
    proxy.terminate()
    proxy.wait(15)
    exited_at = time.monotonic()
    cluster.start_proxy(*arguments)
    assert harness.wait_until(join_queue, 60, 0.25)
    delay_s = time.monotonic() - exited_at
    return delay_s < 5, f"the session has ended {delay_s:.1f} s after the exit of the proxy"


harness.run_case(check_promise)
