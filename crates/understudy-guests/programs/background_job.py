"""Like background_job.c, with a job that moves entities between cells. Usage: background_job.py ROUNDS"""

import sys
import threading
import time


class Entity:
    def __init__(self, index: int) -> None:
        self.x, self.y, self.dx, self.dy = index * 7.0 % 500, index * 13.0 % 500, 1.5, -0.5

    def update_position(self) -> None:
        self.x, self.y = (self.x + self.dx) % 500, (self.y + self.dy) % 500


def run_job(job_seconds: list[float]) -> None:
    start = time.monotonic()
    entities = [Entity(index) for index in range(2000)]
    cell_count = 0
    for _ in range(int(sys.argv[1])):
        cells: dict[tuple[int, int], list[Entity]] = {}
        for entity in entities:
            entity.update_position()
            cells.setdefault((int(entity.x) // 16, int(entity.y) // 16), []).append(entity)
        cell_count += len(cells)
    print(cell_count)
    job_seconds.append(time.monotonic() - start)


def main() -> None:
    job_seconds: list[float] = []
    longest_gap = 0.0
    tick_time = previous_time = time.monotonic()
    threading.Thread(target=run_job, args=[job_seconds]).start()
    while not job_seconds:
        tick_time += 1 / 30
        time.sleep(max(0, tick_time - time.monotonic()))
        now = time.monotonic()
        longest_gap, previous_time = max(longest_gap, now - previous_time), now
    print(int(job_seconds[0] * 1e6), int(longest_gap * 1e6), file=sys.stderr)


main()
