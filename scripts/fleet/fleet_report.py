"""Merges the output of all machines of a fleet benchmark."""

import subprocess
from collections import Counter
from pathlib import Path

from fleet_phases import format_percentiles, print_phases
from fleet_plan import Plan
from fleet_results import MachineSamples, Results

FAILURE_OPTIONS = {
    "leader": "--failure-with-etcd-leader-at",
    "two-racks": "--two-rack-failure-at",
    "zone": "--zone-failure-at",
}


def list_fault_options(plan: Plan, start_time: int) -> list[str]:
    schedule = plan.create_schedule()
    options = []
    for failure in schedule.failures:
        options += [FAILURE_OPTIONS.get(failure.step, "--failure-at")]
        options += [f"{start_time + failure.offset_seconds}@{','.join(failure.names)}"]
    for offset, host_index in schedule.pauses:
        options += ["--pause-at", f"{start_time + offset}@host-{host_index}"]
    return options


def print_machines(role: str, machines: list[MachineSamples], duration_seconds: int) -> None:
    print(f"\n{len(machines)} {role}: median, 90% and maximum")
    all_rates = [
        (it.compute_rates(0, duration_seconds), it.values["core_count"]) for it in machines
    ]
    for name in ("idle", "steal"):
        shares = (rates[name] / core_count for rates, core_count in all_rates)
        print(f"  {'% ' + name:<28}{format_percentiles(shares, 50, 90, 100, scale=100)}")
    probes = [it for machine in machines for it in machine.select_samples("round_trips", 0, 1e9)]
    round_trips = format_percentiles(filter(None, probes), 50, 90, 99, scale=1)
    print(f"  {'round trip in ms; last: p99':<28}{round_trips}; {probes.count(None)} timeouts")
    offsets = [machine.values["clock_offsets"] for machine in machines]
    drifts = format_percentiles((abs(last - first) for first, last in offsets), 50, 90, 100)
    print(f"  {'drift of the clock in ms':<28}{drifts}")
    minutes = len(machines) * duration_seconds / 60
    for kind in ("stalls", "silences"):
        lengths = [it for machine in machines for it in machine.select_samples(kind, 0, 1e9)]
        counts = [
            f"{sum(seconds * 1000 >= limit for seconds in lengths) / minutes:.2f} of {limit} ms"
            for limit in (20, 40, 80, 160, 320)
        ]
        print(f"  {kind} per machine and minute: {', '.join(counts)}")
    faults = [fault for machine in machines for fault in machine.values.get("faults", [])]
    delays = [actual - planned for planned, actual in faults]
    print(f"  {len(delays)} faults, at most {max(delays, default=0) * 1000:.0f} ms late")
    warnings = sum((Counter(it.values.get("warnings", {})) for it in machines), Counter[str]())
    for text, count in warnings.most_common(12):
        print(f"  {count:8} {text}")


def print_report(plan: Plan, input_directory: Path, output_directory: Path) -> int:
    """Prints the report on the files below `input_directory`. Returns the exit code."""
    results = Results(plan, input_directory)
    command = [plan.bench, "bench", "merge", "--output-dir", str(output_directory)]
    command += map(str, input_directory.rglob("load-?.gz"))
    command += list_fault_options(plan, results.start_time)
    if control_paths := list(input_directory.rglob("control-?.gz")):
        command += ["--control", *map(str, control_paths)]
    exit_code = subprocess.run(command, check=False).returncode

    print_phases(results)
    roles = {"hosts": plan.hosts, "etcd members": plan.etcd_members}
    for role, addresses in (roles | {"load machines": plan.load_machines}).items():
        if missing_addresses := [it for it in addresses if it not in results.machines]:
            print(f"\nno samples of the {role} {', '.join(missing_addresses)}")
            exit_code = 1
        if machines := results.select_machines(addresses):
            print_machines(role, machines, results.schedule.duration_seconds)
    triggers = Counter[str]()
    for host in results.hosts.values():
        for name in {name for _, values in host.values.get("metrics", []) for name in values}:
            if name.startswith("understudy_takeovers_total"):
                triggers[name] += round(host.compute_metric_growth(name, -1, 1e9))
    print(f"\ntakeovers by trigger: {dict(sorted((+triggers).items()))}")
    for machine in results.select_machines(plan.load_machines[:1]):
        if counts := machine.values.get("match_counts"):
            seconds = machine.values["listing_seconds"]
            print(f"\nmatches at the end, by state and members: {counts}")
            print(f"  {machine.values['drift_count']} drifts; listed in {seconds:.1f} s")
    return exit_code
