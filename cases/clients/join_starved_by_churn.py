#!/usr/bin/env python3
"""A client with a long round trip never joins a match in which sessions end quickly.

Promise: CLIENT7, "A token admits sessions until it expires". No close reason is given; the join just times out.
Trigger: default settings. Clients of the proxy open one TCP connection for each request, some thousand a second, as in the
`redis-benchmark -k 0` of docs/client.md. A client of the library polls its socket every 0.5 s, as during a level load.
With --control, the other clients keep their connections.
Cause: check_join_cookie in understudy-core/src/session/admission.rs refuses a cookie once 1,024 sessions have ended since
its challenge, so each answer draws only another challenge.
"""

import subprocess
import time

import harness
import library

POLL_INTERVAL_S = 0.5
MIN_REQUEST_RATE = 2500

# Usage: load reconnect|keep. Prints the number of requests once a second.
LOAD_SOURCE = r"""
#include <pthread.h>
static _Atomic long request_count;
static void *send_requests(void *mode) {
    struct sockaddr_in address = {AF_INET, htons(7777), {htonl(INADDR_LOOPBACK)}};
    for (;;) {
        char byte = 1;
        int descriptor = socket(AF_INET, SOCK_STREAM, 0);
        if (!connect(descriptor, (void *)&address, sizeof address))
            while (write(descriptor, &byte, 1) == 1 && read(descriptor, &byte, 1) == 1 && ++request_count && !strcmp(mode, "keep")) usleep(10000);
        close(descriptor);
    }
}
int main(int argument_count, char **arguments) {
    pthread_t thread;
    signal(SIGPIPE, SIG_IGN);
    for (int index = 0; index < 64; index++) pthread_create(&thread, NULL, send_requests, arguments[1]);
    for (setlinebuf(stdout);; sleep(1)) printf("%ld\n", request_count);
}
"""


def check_promise(cluster):
    cluster.start_hosts(3)
    cluster.start_match(
        "duel",
        ["--udp", 7777, "--tcp", 7777],
        cluster.compile_program("server", harness.ECHO_SERVER_SOURCE),
    )
    cluster.start_proxy("duel=127.0.0.1:7777")
    load = subprocess.Popen(
        [
            cluster.compile_program("load", LOAD_SOURCE, "-pthread"),
            "keep" if harness.IS_CONTROL else "reconnect",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.processes.append(load)
    time.sleep(2)
    client, start_time = (
        library.Client(cluster.issue_token("duel"), udp_port=7777),
        time.monotonic(),
    )
    while not client.is_connected and not client.reason:
        time.sleep(POLL_INTERVAL_S)
        client.poll_socket()
        client.read_updates()
    elapsed_s = time.monotonic() - start_time
    load.kill()
    request_counts = list(map(int, load.stdout))
    request_rate = request_counts[-1] / (len(request_counts) - 1)
    is_prompt = client.is_connected and elapsed_s <= 6 * POLL_INTERVAL_S
    assert request_rate >= MIN_REQUEST_RATE or not is_prompt, (
        f"request_rate={request_rate:.0f} is below {MIN_REQUEST_RATE}"
    )
    return (
        is_prompt,
        f"{client.reason or 'connected'} after {elapsed_s:.1f} s, at {request_rate:.0f} requests a second of other clients",
    )


harness.run_case(check_promise)
