"""A TCP reconnect within the session limit evicts the same game's UDP client, which only receives.

The token admits 2 sessions. The game subscribes over UDP, then makes sequential TCP requests, never with more than 2 open sockets.
The requests alternate between two ports; --one-port uses one. --control waits 0.4 s after each close.
"""

import socket
import sys
import time

import harness

SERVER_SOURCE = r"""
int main(void) {
    struct pollfd descriptors[99] = {{bind_port(SOCK_DGRAM, 7777), POLLIN}, {create_tick_timer(), POLLIN},
                                     {bind_port(SOCK_STREAM, 7778), POLLIN}, {bind_port(SOCK_STREAM, 7779), POLLIN}};
    struct sockaddr_in subscriber = {0};
    int descriptor_count = 4;
    for (char buffer[99]; poll(descriptors, descriptor_count, -1);) {
        if (descriptors[0].revents) recvfrom(descriptors[0].fd, buffer, 99, 0, (void *)&subscriber, &(socklen_t){16});
        if (descriptors[1].revents && read(descriptors[1].fd, buffer, 8) && subscriber.sin_port)
            sendto(descriptors[0].fd, "u", 1, 0, (void *)&subscriber, 16);
        for (int index = descriptor_count - 1; index >= 2; index--) {
            if (!descriptors[index].revents) continue;
            if (index < 4) descriptors[descriptor_count++] = (struct pollfd){accept(descriptors[index].fd, 0, 0), POLLIN};
            else if (read(descriptors[index].fd, buffer, 99) > 0) send(descriptors[index].fd, "x", 1, MSG_NOSIGNAL);
            else close(descriptors[index].fd), descriptors[index] = descriptors[--descriptor_count];
        }
    }
}
"""


def count_updates(client, duration_s):
    update_count, deadline = 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        try:
            update_count += len(client.recv(1))
        except TimeoutError:
            pass
    return update_count


def check_promise(cluster):
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match(
        "game",
        ["--udp", 7777, "--tcp", 7778, "--tcp", 7779],
        cluster.compile_program("server", SERVER_SOURCE),
    )
    token = cluster.issue_token("game", "--session-limit", 2)
    cluster.start_proxy(
        "--token", token, *[f"game:{7777 + index}=127.0.0.1:{9001 + index}" for index in range(3)]
    )
    subscriber = socket.socket(type=socket.SOCK_DGRAM)
    subscriber.settimeout(0.2)
    subscriber.sendto(b"subscribe", ("127.0.0.1", 9001))
    assert count_updates(subscriber, 3) > 30
    failure_count = 0
    for index in range(20):
        try:
            with socket.create_connection(
                ("127.0.0.1", 9002 + (0 if "--one-port" in sys.argv else index % 2)), 5
            ) as client:
                client.send(b"x")
                failure_count += client.recv(1) != b"x"
        except OSError:
            failure_count += 1
        if harness.IS_CONTROL:
            count_updates(subscriber, 0.4)
    count_updates(subscriber, 1)
    update_count = count_updates(subscriber, 2)
    print(*[line for line in cluster.read_proxy_log() if "udp" in line.lower()][-3:], sep="\n")
    return (
        update_count > 20,
        f"{failure_count} of 20 TCP requests failed; the UDP client then received {update_count} updates in 2 s",
    )


harness.run_case(check_promise)
