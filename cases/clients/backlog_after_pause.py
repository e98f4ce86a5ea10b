#!/usr/bin/env python3
"""After a long pause, a match freezes again while it reads every input that the players sent in the pause.

Promise (CORE8): a match that had to pause "resumes within 3 s of when the conditions hold again".
Trigger: default settings. 64 players send 2,000 inputs a second through the proxy. The program empties its socket in each
tick, at 150 microseconds for an input, which is 30% of a core. The host of the primary dies during an outage of the arbiter
that lasts 20 s. With --control, the players send nothing during the outage. With --native, the unprotected program is
stopped for that time instead. With --partition, nothing fails but the network of the players, for that time.
INPUT_COST_MICROSECONDS and OUTAGE_S change the two values.
Cause: each client keeps 256 KiB of inputs, and write_inputs in understudy-core/src/session/events.rs logs them as fast as
the program reads, up to 4,096 for each player. The socket is thus never empty, and the tick does not end, until the whole
backlog is read. The second freeze is about pause * utilization / (1 - utilization).
"""

import contextlib
import itertools
import json
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time

import harness

PLAYER_COUNT = 64
INPUT_RATE = 2000
INPUT_COST_MICROSECONDS = int(os.environ.get("INPUT_COST_MICROSECONDS", "150"))
OUTAGE_S = int(os.environ.get("OUTAGE_S", "20"))
LIMIT_S = 3
IS_NATIVE = "--native" in sys.argv
IS_PARTITION = "--partition" in sys.argv

# Usage: server ROUND_COUNT [measure]. With the second argument it prints the nanoseconds of CPU for 1,000 inputs.
SERVER_SOURCE = r"""
#include <time.h>
static volatile uint64_t state = 1;
static void apply_input(long round_count) {
    uint64_t value = state;
    while (round_count--) value = (value ^ value >> 29) * 0x9e3779b97f4a7c15 + 1;
    state = value;
}
int main(int argument_count, char **arguments) {
    long round_count = atol(arguments[1]);
    if (argument_count > 2) {
        for (int count = 0; count < 1000; count++) apply_input(round_count);
        return printf("%ld\n", clock() * 1000) < 0;
    }
    static struct sockaddr_in players[256];
    int player_count = 0, descriptor = bind_port(SOCK_DGRAM, 7777), timer = create_tick_timer();
    for (uint64_t value; read(timer, &value, 8);) {
        struct sockaddr_in source;
        socklen_t source_length = sizeof source;
        while (recvfrom(descriptor, &value, 8, MSG_DONTWAIT, (void *)&source, &source_length) >= 0) {
            apply_input(round_count);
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


class Players(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self.sockets = [create_player() for _ in range(PLAYER_COUNT)]
        self.is_sending, self.update_times = True, []
        self.start()

    def run(self):
        start_time, input_count = time.monotonic(), 0
        while True:
            while input_count < (time.monotonic() - start_time) * INPUT_RATE:
                if self.is_sending:
                    with contextlib.suppress(OSError):
                        self.sockets[input_count % PLAYER_COUNT].send(
                            input_count.to_bytes(8, "little")
                        )
                input_count += 1
            with contextlib.suppress(OSError):
                while self.sockets[0].recv(16):
                    self.update_times.append(time.monotonic())
            time.sleep(0.003)


def partition_players(cluster):
    hosts = json.loads(cluster.run_command("host", "list", "--json").stdout)
    ports = ",".join(host["player_address"].rsplit(":", 1)[1] for host in hosts)
    rules = "".join(
        f"add rule inet case input udp {side} {{ {ports} }} drop; " for side in ("sport", "dport")
    )
    subprocess.run(
        [
            "nft",
            "add table inet case; add chain inet case input { type filter hook input priority 0; }; "
            + rules,
        ],
        check=True,
    )
    time.sleep(OUTAGE_S)
    subprocess.run(["nft", "delete table inet case"], check=True)


def check_promise(cluster):
    program = cluster.compile_program("server", SERVER_SOURCE)
    nanoseconds = int(subprocess.check_output([program, "100000", "measure"])) / 1000
    round_count = int(100000 * INPUT_COST_MICROSECONDS * 1000 / nanoseconds)
    if IS_NATIVE:
        cluster.processes.append(
            subprocess.Popen([program, str(round_count)], start_new_session=True)
        )
        paused_pid = cluster.processes[-1].pid
    else:
        cluster.start_hosts(4)
        cluster.start_match("duel", ["--udp", 7777], program, round_count)
        cluster.start_proxy("duel=127.0.0.1:7777")
        paused_pid = int((cluster.state_directory / "arbiter" / "pid").read_text())
    players = Players()
    time.sleep(4)
    assert len(players.update_times) > 45, (
        "the match ticks at less than half its rate before the fault"
    )
    players.is_sending = not harness.IS_CONTROL
    if IS_PARTITION:
        partition_players(cluster)
    else:
        primary = None if IS_NATIVE else cluster.get_match("duel")["primary"]
        os.killpg(paused_pid, signal.SIGSTOP)
        if primary:
            cluster.signal_host(primary, signal.SIGKILL)
        time.sleep(OUTAGE_S)
        os.killpg(paused_pid, signal.SIGCONT)
    players.is_sending, repair_time = True, time.monotonic()
    new_player, join_delay_s = create_player(), None
    while time.monotonic() < repair_time + 60:
        new_player.send(b"joinjoin")
        if join_delay_s is None and select.select([new_player], [], [], 0)[0]:
            join_delay_s = time.monotonic() - repair_time
        if (
            join_delay_s is not None
            and sum(update_time > time.monotonic() - 1 for update_time in players.update_times)
            >= 20
        ):
            break
        time.sleep(0.02)
    times = (
        [repair_time]
        + [update_time for update_time in players.update_times if update_time > repair_time]
        + [time.monotonic()]
    )
    gaps = [later - earlier for earlier, later in itertools.pairwise(times)]
    early_update_count = sum(
        repair_time < update_time < repair_time + LIMIT_S for update_time in players.update_times
    )
    if not IS_NATIVE:
        match = cluster.get_match("duel")
        print("epoch:", match["epoch"], "overload:", match.get("overload"))
    print(
        "gaps above 0.3 s:",
        [round(gap, 1) for gap in gaps if gap > 0.3],
        "load average:",
        round(os.getloadavg()[0]),
    )
    return max(gaps) <= LIMIT_S, (
        f"longest freeze after the outage {max(gaps):.1f} s (limit {LIMIT_S} s); {early_update_count} updates in the "
        f"first {LIMIT_S} s; first update of a new player after {join_delay_s or 60:.1f} s"
    )


harness.run_case(check_promise)
