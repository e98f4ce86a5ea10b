#!/usr/bin/env python3
"""A worker thread that computes for 4 ms and then sleeps for 1 ms slows a 30 Hz server to about 8 Hz.

Promise: EXEC7 (a computing thread delays the tick until it blocks), EXEC12 (clocks follow real time, and the tick rate
stays exact). The server needs less than one core: pinned to one core it ticks at 30 Hz on Linux.
Trigger: a thread alternates between computation and a relative sleep, without a clock read, as usleep, C++ sleep_for and
Rust thread::sleep do. Default settings, no fault.
Cause: computation is charged to the monotonic clock only at a clock read (computation/mod.rs, charge_clock_read), so
read_deadline (syscalls/time.rs) starts the sleep at the beginning of the step. A step never passes the earliest timer
(understudy-core/src/clock.rs), so the clocks advance by 1 ms for each 4 ms of real time, and the lateness is dropped.
--control reads the clock before each sleep.
"""

import os
import re
import subprocess
import time

from harness import IS_CONTROL, run_case

SERVER_SOURCE = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned long state = 1;
static long steps_per_job, is_control;
static void compute_steps(long step_count) {
    for (long step = 0; step < step_count; step++) state = state * 6364136223846793005ul + 1;
}
static void *run_jobs(void *argument) {
    for (struct timespec time;;) {
        compute_steps(steps_per_job);
        if (is_control) clock_gettime(CLOCK_MONOTONIC, &time);
        usleep(1000);
    }
}
int main(int argc, char **argv) {
    if (argc == 1) {
        compute_steps(200000000);
        return printf("%ld\n", 200000000L * 4000 / clock()) < 0;
    }
    steps_per_job = atol(argv[1]), is_control = atoi(argv[2]);
    setlinebuf(stdout);
    bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&(struct sockaddr_in){AF_INET, htons(7777)}, 16);
    int timer_fd = timerfd_create(CLOCK_MONOTONIC, 0);
    timerfd_settime(timer_fd, 0, &(struct itimerspec){{0, 33333333}, {0, 33333333}}, 0);
    pthread_create(&(pthread_t){0}, 0, run_jobs, 0);
    for (long tick = 1, expiration_count; tick <= atol(argv[3]); tick++) {
        struct timespec time;
        read(timer_fd, &expiration_count, 8);
        clock_gettime(CLOCK_MONOTONIC, &time);
        printf("tick %ld\n", tick);
    }
}
"""


def run_test(cluster):
    server_path = cluster.compile_source("server", SERVER_SOURCE, "-pthread")
    steps_per_job = subprocess.run(
        [server_path], capture_output=True, check=True, text=True
    ).stdout.strip()
    command = [server_path, steps_per_job, str(int(IS_CONTROL))]
    start_time = time.monotonic()
    subprocess.run(
        ["taskset", "-c", str(max(os.sched_getaffinity(0))), *command, "120"],
        capture_output=True,
        check=True,
    )
    native_rate = 120 / (time.monotonic() - start_time)
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", [*command, 1000000])

    def sample_tick():
        return len(re.findall("tick", cluster.read_console("game"))), time.monotonic()

    time.sleep(3)
    first_tick, first_time = sample_tick()
    time.sleep(12)
    last_tick, last_time = sample_tick()
    match_rate = (last_tick - first_tick) / (last_time - first_time)
    return (
        match_rate >= 18,
        f"{match_rate:.1f} ticks/s in the match, {native_rate:.1f} natively on one core",
    )


run_case(run_test)
