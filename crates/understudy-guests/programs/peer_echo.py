"""Answers each datagram with its source address, its count from that address, and its payload."""

import collections
import socket
import sys

receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("0.0.0.0", int(sys.argv[1])))
counts: collections.Counter[tuple[object, bytes]] = collections.Counter()
while True:
    payload, source = receiver.recvfrom(2048)
    counts[source, payload] += 1
    receiver.sendto(
        f"{source[0]}:{source[1]} {counts[source, payload]} ".encode() + payload, source
    )
