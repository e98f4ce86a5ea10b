"""Delays, reorders and duplicates the UDP datagrams of one IP address in this network namespace.

A packet socket copies each datagram from the loopback interface, nftables drops the original, and a
raw socket sends the copies, which have a TTL of their own. Usage: relay.py IP SEED
"""

import ctypes
import heapq
import random
import select
import socket
import struct
import subprocess
import sys
import time

from local_cluster import run_nft

ETH_P_IP, SO_ATTACH_FILTER = 0x0800, 26
BPF_LOAD_BYTE, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x30, 0x15, 0x06
TTL_OFFSET, PROTOCOL_OFFSET, UDP_CHECKSUM_OFFSET = 8, 9, 26
RELAYED_TTL = 33


def draw_delays(generator: random.Random) -> list[float]:
    """Returns the delay in seconds of each copy of one datagram."""
    delays = [generator.uniform(0.002, 0.08 if generator.random() < 0.05 else 0.015)]
    if generator.random() < 0.1:
        delays.append(generator.uniform(0.002, 0.05))
    if generator.random() < 0.1:  # This copy often arrives in a later epoch.
        delays.append(generator.uniform(0.1, 4))
    return delays


def open_capture_socket() -> socket.socket:
    """Returns a socket that receives the UDP packets of `lo` that were not relayed."""
    instructions = [
        (BPF_LOAD_BYTE, 0, 0, PROTOCOL_OFFSET),
        (BPF_JUMP_IF_EQUAL, 0, 3, socket.IPPROTO_UDP),
        (BPF_LOAD_BYTE, 0, 0, TTL_OFFSET),
        (BPF_JUMP_IF_EQUAL, 1, 0, RELAYED_TTL),
        (BPF_RETURN, 0, 0, 65535),
        (BPF_RETURN, 0, 0, 0),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    capture.bind(("lo", ETH_P_IP))
    return capture


def run_relay(ip: str, generator: random.Random) -> None:
    # Without this, a batch sent with UDP_SEGMENT is captured as one datagram.
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    capture, address = open_capture_socket(), socket.inet_aton(ip)
    sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    rule = f"add rule inet audit relay ip protocol udp ip ttl != {RELAYED_TTL}"
    run_nft(
        "add chain inet audit relay { type filter hook input priority 0; }\n"
        f"{rule} ip saddr {ip} drop\n{rule} ip daddr {ip} drop\n"
    )
    print("ready", flush=True)
    queue: list[tuple[float, bytes]] = []  # Holds at most the datagrams of 4 s.
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([capture], [], [], timeout)[0]:
            packet = capture.recv(65535)
            if address in (packet[12:16], packet[16:20]):
                # Loopback leaves the checksum incomplete; zero means that there is none.
                packet = packet[:UDP_CHECKSUM_OFFSET] + bytes(2) + packet[UDP_CHECKSUM_OFFSET + 2 :]
                packet = packet[:TTL_OFFSET] + bytes([RELAYED_TTL]) + packet[TTL_OFFSET + 1 :]
                for delay in draw_delays(generator):
                    heapq.heappush(queue, (time.monotonic() + delay, packet))
        while queue and queue[0][0] <= time.monotonic():
            packet = heapq.heappop(queue)[1]
            sender.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))


if __name__ == "__main__":
    run_relay(sys.argv[1], random.Random(int(sys.argv[2])))
