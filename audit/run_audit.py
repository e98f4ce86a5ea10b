#!/usr/bin/env python3
"""Audits an understudy executable. Exits with 0 if every promise held. Needs root."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from catalog import SCENARIOS

SOURCE_DIRECTORY = Path(__file__).resolve().parent
SCENARIO_TIMEOUT_SECONDS = 120
# These run for 85 s on an idle machine, or have a large record to check.
LONG_SCENARIO_TIMEOUTS_SECONDS = {
    "fail_hosts_under_load": 300,
    "fail_member_after_pause": 240,
    "fail_member_after_partition": 240,
}
# The shell is the init process of the namespace: it reaps orphans, and its exit ends them all.
ISOLATION_COMMAND = [
    *["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"],
    *("bash", "-c", '"$@"; exit $?', "init"),
]


def run_isolated(name: str, seed: int, output_directory: Path, totals: list[Counter[str]]) -> bool:
    directory = output_directory / f"{name}-{seed}"
    directory.mkdir()
    command = [*ISOLATION_COMMAND, sys.executable, str(SOURCE_DIRECTORY / "run_scenario.py"), name]
    command += [str(output_directory / "understudy"), str(output_directory / "game")]
    command += [str(directory), str(seed)]
    timeout = LONG_SCENARIO_TIMEOUTS_SECONDS.get(name, SCENARIO_TIMEOUT_SECONDS)
    try:
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=timeout, check=False
        )
    except subprocess.TimeoutExpired:
        print(f"FAIL {name}: timeout after {timeout} s; see {directory}")
        return False
    print(result.stdout + result.stderr, end="", flush=True)
    if result.returncode == 0:
        totals.append(Counter(json.loads((directory / "summary.json").read_text())))
        shutil.rmtree(directory)
    return result.returncode == 0


def run_audit() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("scenarios", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--jobs", type=int, default=4, help="scenarios that run at once")
    parser.add_argument("--seed", type=int, default=1, help="selects the hosts that fail")
    parser.add_argument("--repeat", type=int, default=1, help="runs with consecutive seeds")
    options = parser.parse_intermixed_args()
    if unknown_names := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {sorted(unknown_names)}")
    start_time = time.time()
    output_directory = Path(tempfile.mkdtemp(prefix="audit-"))
    output_directory.chmod(0o755)
    shutil.copy(options.executable, output_directory / "understudy")
    compiler = ["cc", "-O2", "-Wall", "-Wextra", "-Werror", "-o"]
    subprocess.run([*compiler, output_directory / "game", SOURCE_DIRECTORY / "game.c"], check=True)
    totals: list[Counter[str]] = []
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = [
            pool.submit(run_isolated, name, seed, output_directory, totals)
            for seed in range(options.seed, options.seed + options.repeat)
            for name in options.scenarios or SCENARIOS
        ]
    passed_count = sum(run.result() for run in runs)
    total = sum(totals, Counter[str]())
    print(
        f"{passed_count} of {len(runs)} scenarios passed in {time.time() - start_time:.0f} s, with",
        f"{total['epochs']} new epochs, {total['inputs']} inputs and {total['updates']} updates",
    )
    if passed_count < len(runs):
        return 1
    shutil.rmtree(output_directory)
    return 0


if __name__ == "__main__":
    sys.exit(run_audit())
