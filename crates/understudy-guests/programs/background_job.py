"""Like background_job.c, with a job that moves entities between cells. Usage: background_job.py ROUNDS PORT"""

import contextlib
import socket
import sys
import threading
import time


class Entity:
    def __init__(self, index: int) -> None:
        self.x, self.y, self.dx, self.dy = index * 7.0 % 500, index * 13.0 % 500, 1.5, -0.5

    def update_position(self) -> None:
        self.x, self.y = (self.x + self.dx) % 500, (self.y + self.dy) % 500


def run_job() -> int:
    entities = [Entity(index) for index in range(2000)]
    cell_count = 0
    for _ in range(int(sys.argv[1])):
        cells: dict[tuple[int, int], list[Entity]] = {}
        for entity in entities:
            entity.update_position()
            cells.setdefault((int(entity.x) // 16, int(entity.y) // 16), []).append(entity)
        cell_count += len(cells)
    return cell_count


def run_worker(requests: threading.Semaphore, results: list[int]) -> None:
    while True:
        if requests.acquire(timeout=0.01):
            results.append(run_job())


def main() -> None:
    server = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    server.bind(("127.0.0.1", int(sys.argv[2])))
    requests, results, player = threading.Semaphore(0), [0], None
    threading.Thread(target=run_worker, args=[requests, results]).start()
    tick_time = time.monotonic()
    while True:
        tick_time += 1 / 30
        time.sleep(max(0, tick_time - time.monotonic()))
        with contextlib.suppress(BlockingIOError):
            text, player = server.recvfrom(64)
            if text == b"job":
                requests.release()
        if player:
            server.sendto(b"%d %d" % (len(results) - 1, results[-1]), player)


main()
