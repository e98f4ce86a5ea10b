#!/usr/bin/env python3
"""Some rare calls give another answer than on Linux, without an error.

Promise: a program gets the answer of Linux or an error.
Trigger: each line that the server prints; no fault.
--control leaves out the stores, the page beyond the file and the receive threshold.
"""

import subprocess

from harness import IS_CONTROL, run_case

SERVER_SOURCE = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static int sockets[2], has_trigger;
static char buffer[40000];
static void *write_later(void *argument) {
    usleep(500000);
    return (void *)write(sockets[0], buffer, 12);
}
static void set_threshold(int byte_count) {
    if (has_trigger) setsockopt(sockets[1], SOL_SOCKET, SO_RCVLOWAT, &byte_count, sizeof byte_count);
}
static void connect_tcp(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (void *)&address, length);
    listen(listener, 1);
    getsockname(listener, (void *)&address, &length);
    connect(sockets[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, length);
    sockets[1] = accept(listener, 0, 0);
}
static int receive_parts(int flags) {
    pthread_t thread;
    struct mmsghdr message = {{0, 0, &(struct iovec){buffer, 100}, 1}};
    set_threshold(10);
    write(sockets[0], buffer, 4);
    pthread_create(&thread, 0, write_later, 0);
    if (flags) message.msg_len = recv(sockets[1], buffer, 100, flags);
    else recvmmsg(sockets[1], &message, 1, 0, 0);
    pthread_join(thread, 0);
    return message.msg_len;
}
int main(int argc, char **argv) {
    has_trigger = atoi(argv[1]);
    setlinebuf(stdout);
    int file = fileno(tmpfile());
    ftruncate(file, 100);
    char *private = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    if (has_trigger) private[0] = 1;
    pwrite(file, "\1", 1, 0);
    pwrite(file, "\2", 1, 0);
    printf("changed private page that the file has equalled: %d\n", private[0]);
    char *shared = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (has_trigger) shared[200] = 7;
    ftruncate(file, 4096);
    printf("store beyond the end, after growth: %d\n", shared[200]);
    printf("populate beyond the end: %d\n", madvise(shared, 4096 << has_trigger, MADV_POPULATE_READ));
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    printf("peek at a Unix stream with a threshold: %d\n", receive_parts(MSG_PEEK));
    connect_tcp();
    printf("recvmmsg with a threshold: %d\n", receive_parts(0));
    connect_tcp();
    set_threshold(50000);
    write(sockets[0], buffer, sizeof buffer);
    printf("poll below a large threshold: %d\n", poll(&(struct pollfd){sockets[1], POLLIN}, 1, 100));
    bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&(struct sockaddr_in){AF_INET, htons(7777)}, 16);
    if (argc > 2) pause();
}
"""


def run_test(cluster):
    server_path = cluster.compile_source("server", SERVER_SOURCE, "-pthread")
    command = [server_path, str(int(not IS_CONTROL))]
    expected = subprocess.run(command, capture_output=True, check=True, text=True).stdout
    cluster.start_hosts(2)
    cluster.start_match("game", [*command, "wait"])
    pairs = zip(cluster.read_console("game").splitlines(), expected.splitlines(), strict=True)
    differences = [line for line, expected_line in pairs if line != expected_line]
    print(*differences, sep="\n")
    return not differences, f"{len(differences)} answers differ from those of Linux"


run_case(run_test)
