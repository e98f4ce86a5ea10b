"""Runs one scenario in the current namespaces, and prints its result. See run_audit.py."""

import json
import math
import os
import sys
import time
import traceback
from dataclasses import asdict
from pathlib import Path

from catalog import SCENARIOS
from checker import check_record, list_freezes
from harness import Harness
from planted import check_planted_violations, list_outbound_mutations, list_player_mutations
from record import Record

PRINTED_VIOLATION_COUNT = 8


def summarize_record(record: Record) -> dict[str, float]:
    sessions = record.sessions
    freezes = [length for s in sessions for _, length in list(list_freezes(record, s))[1:]]
    epochs = {(s.match, packet.epoch) for s in sessions for packet in s.packets}
    return {
        "epochs": len(epochs) - len(record.outcomes),
        "inputs": sum(len(session.inputs) for session in sessions),
        "updates": sum(len(session.updates) for session in sessions),
        "freeze": round(max(freezes, default=0), 2),
    }


def run_scenario(name: str, executable: Path, game: Path, directory: Path, seed: int) -> bool:
    start_time = time.time()
    harness = Harness(executable, game, directory, seed)
    record = harness.record
    for run_phase in (SCENARIOS[name], Harness.finish_scenario):
        try:
            run_phase(harness)
        except Exception as error:  # noqa: BLE001 - The record so far is still checked.
            harness.expect_true("scenario", False, repr(error))
            with (directory / "traceback.log").open("a") as log:
                traceback.print_exc(file=log)
    harness.recorder.is_stopping = True
    harness.recorder.join()
    record.end_time = min(record.end_time, time.time())
    for log_path in [*directory.glob("cluster/**/*.log"), *directory.glob("proxy.log")]:
        has_panic = "panicked" in log_path.read_text(errors="replace")
        harness.expect_true("panic", not has_panic, str(log_path))
    violations = check_record(record)
    if name == "fail_hosts_with_outbound_streams" and not violations:
        violations += check_planted_violations(record, list_outbound_mutations)
    if name == "kill_hosts_silently" and not violations:
        violations += check_planted_violations(record, list_player_mutations)
    summary = summarize_record(record)
    (directory / "summary.json").write_text(json.dumps(summary))
    print(
        f"{'FAIL' if violations else 'ok  '} {name}: {time.time() - start_time:.0f} s,",
        f"{summary['epochs']} new epochs, {summary['updates']} updates,",
        f"longest freeze {summary['freeze']} s, recorder stall",
        f"{harness.recorder.longest_stall:.2f} s, load {os.getloadavg()[0]:.0f}",
    )
    lines = [f"{format_time(v.time)} {v.rule} {v.detail}" for v in violations]
    for line in lines[:PRINTED_VIOLATION_COUNT]:
        print(f"     {line[:400]}")
    if violations:
        print(f"     {len(violations)} violations; evidence is in {directory}")
        lines += [f"{format_time(fault_time)} {fault}" for fault_time, fault in record.faults]
        (directory / "timeline.log").write_text("\n".join(sorted(lines)) + "\n")
        (directory / "record.json").write_text(json.dumps(asdict(record)))
    return not violations


def format_time(seconds: float) -> str:
    if math.isnan(seconds):
        return "end"
    return time.strftime("%H:%M:%S", time.gmtime(seconds)) + f"{seconds % 1:.4f}"[1:5]


if __name__ == "__main__":
    scenario, executable_path, game_path, directory_path, seed_text = sys.argv[1:]
    paths = Path(executable_path), Path(game_path), Path(directory_path)
    is_passed = run_scenario(scenario, *paths, int(seed_text))
    sys.stdout.flush()
    os._exit(0 if is_passed else 1)  # Does not wait for commands that still run in the pool.
