"""Like busy_ticks.cpp. Usage: busy_ticks.py ROUNDS PORT"""

import socket
import sys
import threading
import time


def run_round(round_index: int) -> int:
    cells: dict[int, list[int]] = {}
    for index in range(1000):
        cells.setdefault((index * 7919 + round_index) % 97, []).append(index * 31 % 1009)
    return sum(cell * min(members) + len(str(max(members))) for cell, members in cells.items())


def receive_inputs(server: socket.socket) -> None:
    while True:
        server.recv(64)


def run_timer() -> None:
    while True:
        time.sleep(0.01)


def main() -> None:
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", int(sys.argv[2])))
    _, player = server.recvfrom(64)
    threading.Thread(target=receive_inputs, args=[server]).start()
    threading.Thread(target=run_timer).start()
    tick_time = time.monotonic()
    for tick in range(sys.maxsize):
        tick_time = max(tick_time + 1 / 30, time.monotonic())
        time.sleep(max(0, tick_time - time.monotonic()))
        server.sendto(b"%d %d" % (tick, sum(map(run_round, range(int(sys.argv[1]))))), player)


main()
