"""Answers each TCP connection and each datagram with the IP address and the id of its player."""

import select
import socket
import sys


def describe_player(address: tuple[str, int]) -> bytes:
    with open("/proc/net/players") as table:
        player_ids = {ipv4: player_id for ipv4, _, player_id in map(str.split, table)}
    return f"{address[0]} {player_ids[address[0]]}".encode()


local_address = ("0.0.0.0", int(sys.argv[1]))
listener = socket.create_server(local_address)
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(local_address)
while True:
    if listener in select.select([listener, receiver], [], [])[0]:
        connection, source = listener.accept()
        with connection:
            connection.sendall(describe_player(source))
    else:
        source = receiver.recvfrom(1)[1]
        receiver.sendto(describe_player(source), source)
