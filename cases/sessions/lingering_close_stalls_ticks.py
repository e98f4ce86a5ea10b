"""A close with SO_LINGER waits for the 100 ms acknowledgement timer, so a single-threaded server misses ticks.

A 30 Hz server answers 4 TCP status requests per second with write and close. Its listener has SO_LINGER of 5 s.
Promise: B3 (30 ticks per second); close waits only "until the player has acknowledged all bytes". --control omits SO_LINGER.
"""

import socket
import statistics
import subprocess
import time

import harness

SERVER_SOURCE = r"""
#include <time.h>
static double get_time_ms(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1e3 + now.tv_nsec / 1e6; }
int main(int argc, char **argv) {
    struct pollfd descriptors[] = {{bind_port(SOCK_STREAM, atoi(argv[2])), POLLIN}, {create_tick_timer(), POLLIN}};
    if (atoi(argv[1])) setsockopt(descriptors[0].fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 5}, sizeof(struct linger));
    double close_ms = 0;
    for (long tick_count = 0, expiration_count; poll(descriptors, 2, -1);) {
        if (descriptors[1].revents) read(descriptors[1].fd, &expiration_count, 8), tick_count++;
        if (!descriptors[0].revents) continue;
        int client = accept(descriptors[0].fd, 0, 0);
        dprintf(client, "%ld %f\n", tick_count, close_ms);
        double start_ms = get_time_ms();
        close(client);
        close_ms = get_time_ms() - start_ms;
    }
}
"""


def measure_server(port):
    """Returns the tick rate and the median duration of close in ms."""
    samples = []
    for _ in range(24):
        start_time = time.monotonic()
        with (
            socket.create_connection(("127.0.0.1", port), 10) as client,
            client.makefile() as stream,
        ):
            samples.append((*map(float, stream.readline().split()), time.monotonic()))
            stream.read()
        time.sleep(max(0, start_time + 0.25 - time.monotonic()))
    tick_rate = (samples[-1][0] - samples[1][0]) / (samples[-1][2] - samples[1][2])
    return tick_rate, statistics.median(sample[1] for sample in samples)


def check_promise(cluster):
    command = [cluster.compile_program("server", SERVER_SOURCE), str(int(not harness.IS_CONTROL))]
    cluster.processes.append(subprocess.Popen([*command, "9002"]))
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", ["--tcp", 7777], *command, 7777)
    cluster.start_proxy("game=127.0.0.1:9001")
    (tick_rate, close_ms), (native_rate, native_ms) = measure_server(9001), measure_server(9002)
    return (
        close_ms < 50,
        f"close takes {close_ms:.1f} ms, {tick_rate:.1f} ticks/s (Linux: {native_ms:.1f} ms, {native_rate:.1f} ticks/s)",
    )


harness.run_case(check_promise)
