#!/usr/bin/env python3
"""Benchmarks a fleet on many machines, or rehearses that on this one.

`plan` writes a directory that every machine needs, at any path. All machines then call `run`
within two minutes. `report` merges their output.
"""

import argparse
import os
import re
import secrets
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from fleet_machine import Machine
from fleet_plan import ETCD_MEMBER_COUNT, STEPS, ZONE_COUNT, Plan
from fleet_report import print_report

DEFAULT_STEPS = "quiet host rack leader pauses second-rack zone restore"
RELEASE_DIRECTORY = Path(__file__).resolve().parents[2] / "target/release"


def split_addresses(text: str) -> list[str]:
    return text.split(",")


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def add_plan_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument
    add_option("--bench", type=resolve_path, default=RELEASE_DIRECTORY / "understudy")
    add_option("--understudy", type=resolve_path, help="the build under test; default: --bench")
    add_option("--etcd", default=shutil.which("etcd"), help="its path; etcdctl is beside it")
    add_option("--racks", type=int, default=20)
    add_option("--without-zones", action="store_true", help="for a build that has no zones")
    add_option("--load", action="append", required=True, help="options of `bench load`; repeatable")
    add_option("--churn", type=float, default=5, help="further starts per second")
    add_option("--steps", nargs="+", choices=STEPS, default=DEFAULT_STEPS.split())
    add_option("--step-seconds", type=int, default=40, choices=range(20, 601, 20), metavar="N")
    add_option("--control-seconds", type=int, default=30)
    add_option("--start-seconds", type=int, default=300, help="the timeout of all starts together")
    add_option("--start-concurrency", type=int, default=8, help="for each load and load machine")
    add_option("--tunnel-processes", nargs="+", default=[], help="names; they carry the traffic")
    add_option("--network-device", default="eth0", help="the one whose traffic is counted")
    add_option("--limits", default="", help="further options of `cluster init`")
    add_option("--narrow-system-paths", action="store_true", help="only the game's libraries")
    add_option("--seed", type=int, default=0, help="selects the hosts that pause")


def write_plan(options: argparse.Namespace) -> Plan:
    if len(options.etcd_members) % ETCD_MEMBER_COUNT:
        sys.exit(f"--etcd-members needs {ETCD_MEMBER_COUNT} addresses for each shard")
    if "restore" in options.steps[:-1]:
        sys.exit("restore must be the last of --steps")
    plan = Plan(
        run_id=secrets.token_hex(4),
        understudy=str(options.understudy or options.bench),
        arena=str(options.bench.with_name("understudy-arena")),
        bench=str(options.bench),
        etcd=options.etcd,
        hosts=options.hosts,
        etcd_members=options.etcd_members,
        load_machines=options.load_machines,
        rack_count=min(options.racks, len(options.hosts)),
        loads=options.load,
        churn_rate=options.churn,
        steps=options.steps,
        step_seconds=options.step_seconds,
        control_seconds=options.control_seconds,
        start_seconds=options.start_seconds,
        start_concurrency=options.start_concurrency,
        tunnel_processes=options.tunnel_processes,
        network_device=options.network_device,
        seed=options.seed,
    )
    options.plan.mkdir(parents=True)
    command = [plan.understudy, "cluster", "init", "--output-dir", str(options.plan / "fleet")]
    command += ["--state-dir", "state", *shlex.split(options.limits)]
    for index, urls in enumerate(plan.list_shard_urls()):
        command += ["--etcd-shard" if index else "--etcd", urls]
    for index, address in enumerate(plan.hosts):
        rack_index = index % plan.rack_count
        zone = "" if options.without_zones else f"zone-{rack_index % ZONE_COUNT}/"
        command += ["--host", f"host-{index},{zone}rack-{rack_index},{address}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    if options.narrow_system_paths:
        limit_system_tree(plan, options.plan / "fleet")
    plan.write_file(options.plan)
    return plan


def limit_system_tree(plan: Plan, directory: Path) -> None:
    """Makes each agent hash only the libraries of the game."""
    libraries = subprocess.run(["ldd", plan.arena], check=True, capture_output=True, text=True)
    setting = f"system_paths = {re.findall(r'(/[^ ]+) [(]', libraries.stdout)}\n"
    for path in directory.glob("hosts/*/agent.toml"):
        path.write_text(setting + path.read_text())


def enter_private_network(link_megabits: int | None, hosts: list[str]) -> None:
    """Restarts this script in private network and PID namespaces, and limits what each host gets."""
    if os.getpid() != 1:
        namespaces = ["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    commands = ["ip link set lo mtu 1500 up"]
    if link_megabits:
        commands.append("tc qdisc add dev lo root handle 1: htb")
        for index, address in enumerate(hosts, 1):
            rate = f"rate {link_megabits}mbit burst 128k cburst 128k quantum 1500"
            commands.append(f"tc class add dev lo parent 1: classid 1:{index} htb {rate}")
            selector = f"u32 match ip dst {address} flowid 1:{index}"
            commands.append(f"tc filter add dev lo parent 1: protocol ip {selector}")
    for command in commands:
        subprocess.run(command.split(), check=True)


def run_rehearsal(options: argparse.Namespace) -> int:
    """Runs all phases with one loopback address for each machine."""

    def list_addresses(network: int, count: int) -> list[str]:
        return [f"127.{network}.{index // 250}.{index % 250 + 1}" for index in range(count)]

    options.hosts = list_addresses(1, options.host_count)
    options.etcd_members = list_addresses(2, ETCD_MEMBER_COUNT * options.shard_count)
    options.load_machines = list_addresses(3, options.load_machine_count)
    enter_private_network(options.link_rate, options.hosts)
    # All connections over loopback come from 127.0.0.1, which no certificate of a member names.
    os.environ["ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION"] = "true"
    options.plan = options.output_dir / "plan"
    plan = write_plan(options)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as data_directory:
        command = [sys.executable, __file__, "run", "--plan", str(options.plan)]
        command += ["--data-dir", data_directory, "--output-dir", str(options.output_dir)]
        processes = [subprocess.Popen([*command, "--address", it]) for it in plan.list_machines()]
        has_passed = {process.wait() for process in processes} == {0}
    return print_report(plan, options.output_dir, options.output_dir / "report") or not has_passed


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, description: str, *directories: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=description, description=description)
        for option in directories:
            command.add_argument(option, type=resolve_path, required=True, metavar="DIRECTORY")
        return command

    plan = add_command("plan", "write the plan and the credentials of a run", "--plan")
    for option in ("--hosts", "--etcd-members", "--load-machines"):
        plan.add_argument(option, type=split_addresses, required=True, metavar="IP,...")
    add_plan_options(plan)
    for name, description in (
        ("run", "start the fleet, inject the faults, play the control, and stop"),
        ("stop", "kill the processes that an interrupted run has left, and save their logs"),
    ):
        phase = add_command(name, description, "--plan", "--data-dir", "--output-dir")
        phase.add_argument("--address", required=True, help="this machine's address in the plan")
        phase.add_argument("--max-log-bytes", type=int, default=1 << 24)
    add_command("report", "merge all machines' output", "--plan", "--input-dir", "--output-dir")
    rehearse = add_command("rehearse", "run all of it on this machine", "--output-dir")
    rehearse.add_argument("--host-count", type=int, default=40)
    rehearse.add_argument("--shard-count", type=int, default=1)
    rehearse.add_argument("--load-machine-count", type=int, default=2)
    rehearse.add_argument("--link-rate", type=int, help="the Mbit/s that each host can receive")
    add_plan_options(rehearse)
    return parser


def run_command() -> int:
    options = create_parser().parse_args()
    if options.command == "plan":
        schedule = write_plan(options).create_schedule()
        print(f"the measurement takes {schedule.duration_seconds} s")
        return 0
    if options.command == "rehearse":
        return run_rehearsal(options)
    if options.command == "report":
        return print_report(Plan.read_file(options.plan), options.input_dir, options.output_dir)
    machine = Machine(options.plan, options.address, options.data_dir, options.output_dir)
    if options.command == "run":
        machine.run_benchmark(options.max_log_bytes)
    else:
        machine.stop_daemons(options.max_log_bytes)
    return int(machine.has_failed)


if __name__ == "__main__":
    sys.exit(run_command())
