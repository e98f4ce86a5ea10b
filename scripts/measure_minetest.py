#!/usr/bin/env python3
"""Measures the tick rate of Minetest 5.6 while its clients fly through a new world.

The server runs unprotected on one core, and as a match, in turn. Drift or a failover ends the
script with an error. All processes run in private network and PID namespaces.
"""

import argparse
import itertools
import json
import math
import os
import re
import select
import socket
import struct
import tempfile
import time
from pathlib import Path

from measure_server_overhead import (
    REPOSITORY,
    enter_namespaces,
    require_equal,
    run_command,
    start_process,
    stop_processes,
    wait_until_listening,
)

PORT = 30000
CLIENT_COUNT = 4
MAX_RETRANSMISSION_COUNT = 16
SETTINGS = """dedicated_server_step = 0.033
disable_anticheat = true
fixed_map_seed = 1
ipv6_server = false
enable_damage = false
"""
MOD_SOURCE = """local tick_count, chunk_count = 0, 0
minetest.register_on_generated(function() chunk_count = chunk_count + 1 end)
minetest.register_globalstep(function()
    tick_count = tick_count + 1
    minetest.chat_send_all("tick " .. tick_count .. " " .. chunk_count .. ".")
end)
"""
PROTOCOL_ID = 0x4F457403
CONTROL, ORIGINAL, SPLIT, RELIABLE = range(4)
ACKNOWLEDGEMENT, SET_PEER_ID = range(2)
# The commands to a client, and to the server.
HELLO, AUTH_ACCEPT, BLOCK_DATA, CHAT_MESSAGE, ANNOUNCE_MEDIA = 0x02, 0x03, 0x20, 0x2F, 0x3C
INIT, INIT2, PLAYER_POSITION, GOT_BLOCKS, CLIENT_READY, FIRST_SRP = 2, 0x11, 0x23, 0x24, 0x43, 0x50


def encode_string(value: bytes) -> bytes:
    return struct.pack(">H", len(value)) + value


class Client:
    """A new player, which acknowledges every block of the map."""

    def __init__(self, index: int) -> None:
        self.connection = socket.socket(type=socket.SOCK_DGRAM)
        self.connection.connect(("127.0.0.1", PORT))
        self.index, self.peer_id, self.sequence_number = index, 0, 65500
        self.sent_commands: set[int] = set()
        self.unacknowledged_packets: dict[bytes, bytes] = {}
        # The time of arrival, the number and the generated chunks of each tick.
        self.ticks: list[tuple[float, int, int]] = []
        self.send_command(0, b"")

    def fileno(self) -> int:
        return self.connection.fileno()

    def send_packet(self, channel: int, packet: bytes) -> None:
        self.connection.send(struct.pack(">IHB", PROTOCOL_ID, self.peer_id, channel) + packet)

    def send_command(self, command: int, payload: bytes) -> None:
        header = struct.pack(">BHBH", RELIABLE, self.sequence_number, ORIGINAL, command)
        self.sequence_number = (self.sequence_number + 1) % 65536
        self.unacknowledged_packets[header[1:3]] = header + payload
        self.send_packet(0, header + payload)

    def retransmit_oldest_packets(self) -> None:
        for packet in list(self.unacknowledged_packets.values())[:MAX_RETRANSMISSION_COUNT]:
            self.send_packet(0, packet)

    def send_once(self, command: int, payload: bytes) -> None:
        if command not in self.sent_commands:
            self.sent_commands.add(command)
            self.send_command(command, payload)

    def send_name(self) -> None:
        """Begins the handshake. The server ignores that until its next tick has added the peer."""
        if self.peer_id != 0 and not self.sent_commands:
            name = encode_string(b"player%d" % self.index)
            self.send_command(INIT, struct.pack(">BHHH", 29, 0, 37, 41) + name)

    def send_position(self, distance: float, speed: float) -> None:
        yaw = self.index * 2 * math.pi / CLIENT_COUNT
        x, z = -math.sin(yaw) * 1000, math.cos(yaw) * 1000
        values = [x * distance, 30_000, z * distance, x * speed, 0, z * speed, 0]
        values.append(math.degrees(yaw) * 100)
        payload = struct.pack(">8iIBB", *map(int, values), 0, 120, 12)
        self.send_packet(0, struct.pack(">BH", ORIGINAL, PLAYER_POSITION) + payload)

    def receive_packet(self) -> None:
        datagram = self.connection.recv(2048)
        channel, packet = datagram[6], datagram[7:]
        acknowledgement = b""
        if packet[0] == RELIABLE:
            acknowledgement, packet = bytes([CONTROL, ACKNOWLEDGEMENT]) + packet[1:3], packet[3:]
        if packet[:2] == bytes([CONTROL, SET_PEER_ID]):
            self.peer_id = int.from_bytes(packet[2:4])
        elif packet[:2] == bytes([CONTROL, ACKNOWLEDGEMENT]):
            self.unacknowledged_packets.pop(packet[2:4], None)
        elif packet[0] == ORIGINAL:
            self.handle_command(int.from_bytes(packet[1:3]), packet[3:])
        elif packet[0] == SPLIT and packet[5:7] == bytes(2):
            self.handle_command(int.from_bytes(packet[7:9]), packet[9:])
        if acknowledgement:
            self.send_packet(channel, acknowledgement)

    def handle_command(self, command: int, payload: bytes) -> None:
        if command == HELLO:
            self.send_once(FIRST_SRP, encode_string(b"salt") + encode_string(b"verifier") + b"\0")
        elif command == AUTH_ACCEPT:
            self.send_once(INIT2, encode_string(b""))
        elif command == ANNOUNCE_MEDIA:
            self.send_once(CLIENT_READY, bytes([5, 6, 1, 0]) + encode_string(b"5.6.1") + b"\0\6")
        elif command == BLOCK_DATA:
            self.send_command(GOT_BLOCKS, b"\1" + payload[:6])
        elif command == CHAT_MESSAGE and (
            counts := re.search(rb"tick (\d+) (\d+)\.", payload.replace(b"\0", b""))
        ):
            tick_number, chunk_count = map(int, counts.groups())
            if not self.ticks or tick_number > self.ticks[-1][1]:
                self.ticks.append((time.monotonic(), tick_number, chunk_count))


def measure_flight(options: argparse.Namespace) -> str:
    """Keeps the clients at the origin for the warm-up, flies them apart, and returns one row."""
    clients = [Client(index) for index in range(CLIENT_COUNT)]
    start_time, send_time = time.monotonic() + options.warm_up, 0.0
    while (now := time.monotonic()) < start_time + options.duration:
        for client in select.select(clients, [], [], 0.01)[0]:
            client.receive_packet()
        if now >= send_time:
            send_time, speed = now + 0.1, options.speed if now > start_time else 0
            for client in clients:
                client.retransmit_oldest_packets()
                client.send_name()
                if client.ticks:
                    client.send_position(speed * (now - start_time), speed)
    require_equal([bool(client.ticks) for client in clients], [True] * CLIENT_COUNT)
    ticks = [tick for tick in clients[0].ticks if tick[0] >= start_time]
    gaps = sorted(later[0] - earlier[0] for earlier, later in itertools.pairwise(ticks))
    tick_rate = (ticks[-1][1] - ticks[0][1]) / options.duration
    p99_gap, chunk_count = gaps[int(len(gaps) * 0.99)], ticks[-1][2] - ticks[0][2]
    return f"{tick_rate:9.1f}{p99_gap * 1e3:12.0f}{chunk_count:8}"


def create_world(directory: Path) -> list[str]:
    """Returns the command of a server for a new world in `directory`."""
    mod_directory = directory / "world/worldmods/ticks"
    mod_directory.mkdir(parents=True)
    (mod_directory / "init.lua").write_text(MOD_SOURCE)
    (mod_directory / "mod.conf").write_text("name = ticks\n")
    (directory / "world/world.mt").write_text("gameid = minetest\nbackend = sqlite3\n")
    (directory / "minetest.conf").write_text(SETTINGS)
    paths = ["--world", str(directory / "world"), "--config", str(directory / "minetest.conf")]
    return ["/usr/lib/minetest/minetestserver", "--port", str(PORT), "--logfile", "", *paths]


def measure_native(options: argparse.Namespace, directory: Path) -> str:
    command = ["taskset", "--cpu-list", str(options.core), *create_world(directory)]
    server = start_process(command, str(directory))
    wait_until_listening("udp", PORT)
    row = measure_flight(options)
    stop_processes([server])
    return row


def measure_match(options: argparse.Namespace, directory: Path) -> str:
    understudy, state, files = str(options.understudy), directory / "cluster", directory / "files"
    run_command(understudy, "cluster", "up", "--hosts=2", "--shard-count=1", "--state-dir", state)
    os.environ["UNDERSTUDY_CONFIG"] = str(state / "admin.toml")
    arguments = ["--name=minetest", f"--udp={PORT}", "--copies=2", f"--working-dir={files}"]
    arguments.append("--read=/usr/share/games/minetest")
    run_command(understudy, "match", "start", *arguments, "--", *create_world(files))
    proxy = start_process([understudy, "proxy", f"minetest=127.0.0.1:{PORT}"], str(directory))
    wait_until_listening("udp", PORT)
    row = measure_flight(options)
    [summary] = json.loads(run_command(understudy, "match", "list", "--json"))
    require_equal((summary["epoch"], summary["drift_count"]), (1, 0))
    stop_processes([proxy])
    run_command(understudy, "cluster", "down", "--state-dir", state)
    return row


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="pairs of measurements")
    parser.add_argument("--warm-up", type=float, default=20, help="seconds before each flight")
    parser.add_argument("--duration", type=float, default=20, help="seconds of each flight")
    parser.add_argument("--speed", type=float, default=40, help="nodes a second")
    parser.add_argument("--core", type=int, default=0, help="the core of the unprotected server")
    parser.add_argument("--understudy", type=Path, default=REPOSITORY / "target/release/understudy")
    options = parser.parse_args()
    enter_namespaces()

    print("server    ticks/s  p99 gap/ms  chunks")
    for _ in range(options.runs):
        for name, measure_server in [("native", measure_native), ("match", measure_match)]:
            with tempfile.TemporaryDirectory(prefix="understudy-minetest-") as directory:
                print(f"{name:8}{measure_server(options, Path(directory))}", flush=True)


if __name__ == "__main__":
    run_benchmark()
