#!/usr/bin/env python3
"""A program that reads its UDP socket too slowly gets a queue of many seconds, behind which a new player waits.

Promise: none is broken. It follows from EXEC22, "No input is dropped". The script expects what the same program gives
without protection: the first update within 3 s of a join.
Trigger: the program reads at most 20 datagrams in a tick (600 a second), and 32 players send 2,000 a second for 6 s.
It uses almost no CPU. With --control the same program runs unprotected, where Linux drops what exceeds SO_RCVBUF.
Cause: apply_input in understudy-kernel/src/net/players.rs appends every input to one queue for each socket. The only
bound is 4,096 inputs for each player (understudy-core/src/session/link.rs:20), and `match show` reports no overload.
"""

import contextlib
import socket
import subprocess
import time

import harness

PLAYER_COUNT = 32
INPUT_RATE = 2000
OVERLOAD_DURATION_S = 6
LIMIT_S = 3

SERVER_SOURCE = r"""
int main(void) {
    static struct sockaddr_in players[256];
    int player_count = 0, descriptor = bind_port(SOCK_DGRAM, 7777), timer = create_tick_timer();
    for (uint64_t value; read(timer, &value, 8);) {
        for (int count = 0; count < 20; count++) {
            struct sockaddr_in source;
            socklen_t source_length = sizeof source;
            if (recvfrom(descriptor, &value, 8, MSG_DONTWAIT, (void *)&source, &source_length) < 0) break;
            int index = 0;
            while (index < player_count && memcmp(&players[index], &source, 8)) index++;
            if (index == player_count) players[player_count++] = source;
        }
        for (int index = 0; index < player_count; index++) sendto(descriptor, "t", 1, 0, (void *)&players[index], sizeof *players);
    }
}
"""


def create_player():
    player = socket.socket(type=socket.SOCK_DGRAM)
    player.connect(("127.0.0.1", 7777))
    player.setblocking(False)
    return player


def has_update(player):
    with contextlib.suppress(BlockingIOError):
        return bool(player.recv(16))
    return False


def check_promise(cluster):
    program = cluster.compile_program("server", SERVER_SOURCE)
    if harness.IS_CONTROL:
        cluster.processes.append(subprocess.Popen([program]))
        time.sleep(0.5)
    else:
        cluster.start_hosts(3)
        cluster.start_match("duel", ["--udp", 7777], program)
        cluster.start_proxy("duel=127.0.0.1:7777")
    players = [create_player() for _ in range(PLAYER_COUNT)]
    start_time = update_time = time.monotonic()
    input_count, longest_gap_s = 0, 0
    while (now := time.monotonic()) < start_time + OVERLOAD_DURATION_S:
        while input_count < (now - start_time) * INPUT_RATE:
            players[input_count % PLAYER_COUNT].send(b"input")
            input_count += 1
        if has_update(players[0]):
            longest_gap_s, update_time = max(longest_gap_s, now - update_time), now
        time.sleep(0.002)
    new_player, join_time = create_player(), time.monotonic()
    while not has_update(new_player) and (now := time.monotonic()) < join_time + 40:
        new_player.send(b"join")
        while has_update(players[0]):
            longest_gap_s, update_time = max(longest_gap_s, now - update_time), now
        time.sleep(0.03)
    delay_s = time.monotonic() - join_time
    overload = None if harness.IS_CONTROL else cluster.get_match("duel").get("overload")
    return delay_s <= LIMIT_S, (
        f"first update {delay_s:.1f} s after the join (limit {LIMIT_S} s); "
        f"longest gap of an earlier player {longest_gap_s:.2f} s; overload {overload}"
    )


harness.run_case(check_promise)
