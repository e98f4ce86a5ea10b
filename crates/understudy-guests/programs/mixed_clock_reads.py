"""The ticks of mixed_clock_reads.c in CPython, where both loops have one native call stack.

Usage: mixed_clock_reads.py ORDER READ_COUNT
"""

import sys
import time


def read_time(wrapper_count: int = 4) -> float:
    return read_time(wrapper_count - 1) if wrapper_count else time.monotonic()


def run_jobs() -> int:
    deadline, job_count = read_time() + 0.005, 0
    while read_time() < deadline:
        sum(range(15000))
        job_count += 1
    return job_count


def measure_reads(read_count: int) -> int:
    timestamps = [read_time() for _ in range(read_count)]
    return round((timestamps[-1] - timestamps[0]) * 1e6)


is_budget_first = sys.argv[1] == "budget_first"
for tick in range(90):
    time.sleep(0.028)
    job_count = run_jobs() if is_budget_first else 0
    microseconds = measure_reads(int(sys.argv[2]) + tick % 7 * 10)
    job_count += 0 if is_budget_first else run_jobs()
    print(job_count, microseconds)
