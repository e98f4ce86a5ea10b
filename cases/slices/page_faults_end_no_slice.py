"""SL7: page faults end no slice, so a background thread that fills a new hash table stalls the tick.

Three times, 3 s apart, a new thread allocates a table of 512 MiB and inserts 1,000,000 entries at random indexes.
--control has a table of 4 MiB. No table is freed, since a large munmap is a long syscall.
"""

import pathlib
import socket
import struct
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "sessions"))
import harness

JOB_COUNT, MAX_GAP_MS = 3, 100
# After the first datagram, it sends the number of finished jobs in each tick. The argument is the size of a table in MiB.
SERVER_SOURCE = r"""
#include <pthread.h>
static volatile int finished_count;
static uint64_t slot_count;
static void *fill_table(void *unused) {
    volatile uint64_t *table = calloc(slot_count, 8);
    for (uint64_t index = 0, key = 1; index < 1000000; index++) {
        key = key * 6364136223846793005ul + 1442695040888963407ul;
        table[key >> 20 & slot_count - 1] = key;
    }
    return NULL;
}
static void *run_jobs(void *unused) {
    for (pthread_t thread; finished_count < JOB_COUNT; finished_count++) {
        sleep(3);
        pthread_create(&thread, NULL, fill_table, NULL);
        pthread_join(thread, NULL);
    }
    return NULL;
}
int main(int argument_count, char **arguments) {
    slot_count = atol(arguments[1]) << 17;
    int descriptor = bind_port(SOCK_DGRAM, 7777);
    struct sockaddr_in player;
    uint64_t buffer;
    recvfrom(descriptor, &buffer, 8, 0, (void *)&player, &(socklen_t){sizeof player});
    pthread_create(&(pthread_t){0}, NULL, run_jobs, NULL);
    for (int timer = create_tick_timer();;) {
        read(timer, &buffer, 8);
        sendto(descriptor, &(int){finished_count}, 4, 0, (void *)&player, sizeof player);
    }
}
"""


def check_promise(cluster):
    cluster.start_hosts(2, "--failure-timeout", "1s")
    program = cluster.compile_program(
        "server", SERVER_SOURCE, "-pthread", f"-DJOB_COUNT={JOB_COUNT}"
    )
    cluster.start_match("game", ["--udp", 7777], program, 4 if harness.IS_CONTROL else 512)
    cluster.start_proxy("game=127.0.0.1:9001")
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.settimeout(20)
    client.connect(("127.0.0.1", 9001))
    client.send(b"input")
    client.recv(4)
    longest_gaps_ms, job_index, received_at = [0] * JOB_COUNT, 0, time.monotonic()
    deadline = received_at + 60
    while job_index < JOB_COUNT:
        assert received_at < deadline, f"{job_index} of {JOB_COUNT} jobs finished within 60 s"
        [finished_count] = struct.unpack("i", client.recv(4))
        previous_at, received_at = received_at, time.monotonic()
        longest_gaps_ms[job_index] = max(
            longest_gaps_ms[job_index], round(1000 * (received_at - previous_at))
        )
        job_index = finished_count
        client.send(b"input")
    # The least gap counts, since a busy machine can cause one.
    return min(
        longest_gaps_ms
    ) < MAX_GAP_MS, f"longest tick gaps during the jobs: {longest_gaps_ms} ms"


harness.run_case(check_promise)
