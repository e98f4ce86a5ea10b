#!/usr/bin/env python3
"""Runs the cases of the open bugs, each of which is expected to fail. See README.md."""

import argparse
import concurrent.futures
import dataclasses
import os
import pathlib
import subprocess
import sys

CASES_DIRECTORY = pathlib.Path(__file__).resolve().parent
CASE_TIMEOUT_S = 300
OUTCOME_NAMES = {0: "passed", 1: "failed as expected"}


@dataclasses.dataclass(frozen=True)
class Case:
    """One line of expected_failures.txt."""

    bug_id: str
    depends_on_timing: bool
    script: pathlib.Path
    arguments: list[str]


def load_cases() -> list[Case]:
    """Returns the listed cases. A malformed line or a missing script is an error."""
    cases = []
    for line in (CASES_DIRECTORY / "expected_failures.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            bug_id, kind, script, *arguments = line.split()
            depends_on_timing = {"timing": True, "always": False}[kind]
            script_path = (CASES_DIRECTORY / script).resolve(strict=True)
            cases.append(Case(bug_id, depends_on_timing, script_path, arguments))
    return cases


def run_case(case: Case, binary: pathlib.Path) -> bool:
    """Prints the outcome of `case`, and returns whether the list allows that outcome."""
    command = [sys.executable, "-B", str(case.script), *case.arguments]
    result = subprocess.run(
        ["timeout", "--kill-after=20", str(CASE_TIMEOUT_S), *command],
        env={**os.environ, "UNDERSTUDY_BINARY": str(binary)},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        check=False,
    )
    outcome = OUTCOME_NAMES.get(result.returncode, f"no result (exit code {result.returncode})")
    name = " ".join([str(case.script.relative_to(CASES_DIRECTORY)), *case.arguments])
    figure = result.stdout.strip().rpartition("\n")[2]
    print(f"{case.bug_id} {name}: {outcome}: {figure[:200]}", flush=True)
    return case.depends_on_timing or result.returncode != 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=pathlib.Path, help="the understudy command to test")
    parser.add_argument("bug_ids", nargs="*", help="the bugs to run the cases of; all by default")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 4))
    options = parser.parse_args()
    cases = [case for case in load_cases() if case.bug_id in (options.bug_ids or [case.bug_id])]
    if not cases:
        parser.error(f"no case belongs to {options.bug_ids}")
    binary = options.binary.resolve(strict=True)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda case: run_case(case, binary), cases))
    for case, is_allowed in zip(cases, results, strict=True):
        if not is_allowed:
            print(f"{case.script.name} passes; remove it and {case.bug_id} from the known issues")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
