"""MA7: while one file of the system tree keeps changing, each start stores a whole new index of the tree on each of its hosts.

The tree has 20,000 files, and a line is appended to one of them before each start. --control leaves it unchanged.
"""

import pathlib
import subprocess
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import IS_CONTROL, Fleet, run_case

SYSTEM_DIRECTORY = pathlib.Path("/usr/local/games")
FILE_COUNT, START_COUNT, MAX_GROWTH_KIB = 20_000, 10, 512


def measure_size_kib(directory):
    return sum(path.stat().st_blocks for path in directory.iterdir()) // 2


def measure_cache_growth(directory):
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", SYSTEM_DIRECTORY], check=True
    )
    for index in range(FILE_COUNT):
        path = SYSTEM_DIRECTORY / f"file-{index}"
        path.write_text(f"{index}\n")
        path.chmod(0o644)
    fleet = Fleet(
        directory,
        3,
        etcd_count=1,
        options=["--failure-timeout", "1s"],
        system_paths=[str(SYSTEM_DIRECTORY)],
    )
    fleet.start_match("first")
    content_directory = fleet.get_state_directory("host-1") / "content"
    initial_kib = measure_size_kib(content_directory)
    for index in range(START_COUNT):
        if not IS_CONTROL:
            with open(SYSTEM_DIRECTORY / "file-0", "a") as log_file:
                log_file.write(f"line {index}\n")
        fleet.start_match(f"duel-{index}")
        fleet.run_command("match", "stop", f"duel-{index}")
    growth_kib = (measure_size_kib(content_directory) - initial_kib) // START_COUNT
    return (
        growth_kib > MAX_GROWTH_KIB,
        f"the content cache of a host grew by {growth_kib} KiB for each start",
    )


run_case(measure_cache_growth)
