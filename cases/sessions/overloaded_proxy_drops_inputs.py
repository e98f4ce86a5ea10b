"""A proxy that gets no CPU loses the datagrams that exceed the receive buffer of its listener.

A client sends 20,000 datagrams of 1,000 bytes in about 4 s, while the proxy is stopped. --control leaves it running.
"""

import signal
import socket
import time

import harness

DATAGRAM_COUNT = 20_000
SERVER_SOURCE = r"""
int main(void) {
    int descriptor = bind_port(SOCK_DGRAM, 7777), datagram_count = 0;
    for (char buffer[1000];;) {
        struct sockaddr_in source;
        if (recvfrom(descriptor, buffer, sizeof buffer, 0, (void *)&source, &(socklen_t){16}) > 1) datagram_count++;
        else sendto(descriptor, buffer, sprintf(buffer, "%d", datagram_count), 0, (void *)&source, 16);
    }
}
"""


def fetch_datagram_count(client):
    client.send(b"?")
    return int(client.recv(16))


def check_promise(cluster):
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", ["--udp", 7777], cluster.compile_program("server", SERVER_SOURCE))
    proxy = cluster.start_proxy("game=127.0.0.1:9001")
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.settimeout(10)
    client.connect(("127.0.0.1", 9001))
    assert fetch_datagram_count(client) == 0
    if not harness.IS_CONTROL:
        proxy.send_signal(signal.SIGSTOP)
    for _ in range(DATAGRAM_COUNT // 5):
        for _ in range(5):
            client.send(bytes(1000))
        time.sleep(0.001)
    proxy.send_signal(signal.SIGCONT)
    time.sleep(2)
    datagram_count = fetch_datagram_count(client)
    return (
        datagram_count == DATAGRAM_COUNT,
        f"{datagram_count} of {DATAGRAM_COUNT} datagrams arrived",
    )


harness.run_case(check_promise)
