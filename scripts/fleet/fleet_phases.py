"""Prints where the time goes in the starts and in each failure of a fleet benchmark."""

import math
from collections import Counter
from collections.abc import Iterable
from statistics import fmean

from fleet_plan import ETCD_MEMBER_COUNT, PAUSE_SECONDS, Failure
from fleet_results import MachineSamples, PlayedMatch, Reconfiguration, Results, compute_percentile

PHASES = ("detection", "claim", "seal and catch-up", "first output", "players' switch")
# A later takeover from a failed host is not counted as one of that failure.
TAKEOVER_WINDOW_SECONDS = 10
AGENT_GROUPS = ("shards", "heartbeats", "copies", "daemon")


def format_percentiles(values: Iterable[float], *percents: float, scale: float = 1000) -> str:
    samples, precision = list(values), int(scale == 1)
    return "".join(f"{compute_percentile(samples, it) * scale:9.{precision}f}" for it in percents)


def print_freezes(windows: list[tuple[PlayedMatch, float, float]]) -> None:
    """Prints the longest gap of each match between its two times."""
    reliable_windows = [it for it in windows if not it[0].has_starved_players]
    rows = {
        "freeze: p50, p99, maximum": windows,
        "  without starved load machines": reliable_windows,
    }
    for label, selected in rows.items():
        freezes = (match.compute_freeze(start, end) for match, start, end in selected)
        print(f"  {label:<44}{format_percentiles(freezes, 50, 99, 100)}  of {len(selected)}")


def print_utilization(label: str, machines: list[MachineSamples], start: float, end: float) -> None:
    """Prints the mean use of the cores, in percent, and of the devices."""
    if not machines or not end > start:
        return
    all_rates = [machine.compute_rates(start, end) for machine in machines]
    rates = {name: fmean(it[name] for it in all_rates) for name in sorted(set().union(*all_rates))}
    core_count = fmean(machine.values["core_count"] for machine in machines)

    def get_share(*names: str) -> float:
        return 100 * sum(rates.get(name, 0) for name in names) / core_count

    used = 100 - get_share("idle", "iowait", "steal")
    parts = {group: get_share(f"{group}_run") for group in (*AGENT_GROUPS, "tunnel")}
    parts |= {"other": used - sum(parts.values()), "stolen": get_share("steal")}
    parts |= {"iowait": get_share("iowait"), "idle": get_share("idle")}
    print(f"  {label}, % of {core_count:.0f} cores: ", end="")
    print(", ".join(f"{name} {share:.1f}" for name, share in parts.items() if abs(share) >= 0.05))
    details = [f"softirq {get_share('softirq', 'irq'):.1f}% of all that"]
    for name, rate in rates.items():
        if name.endswith("_wait") and rate >= 0.005:
            details.append(f"{name.removesuffix('_wait')} in run queues {rate:.2f}")
        elif name.endswith("_disk_busy") and rate >= 0.001:
            details.append(f"{name.removesuffix('_disk_busy')} busy {100 * rate:.1f}%")
    megabits, packets = 8 * rates.get("sent_bytes", 0), 1e6 * rates.get("sent_packets", 0)
    details.append(f"sent {megabits:.1f} Mbit/s in {packets:.0f} packets/s")
    print(f"    {'; '.join(details)}")


def print_fleet_utilization(
    results: Results, host_indexes: Iterable[int], start: float, end: float
) -> None:
    print(f"  from {start:.3f} to {end:.3f} s of the measurement:")
    print_utilization("hosts", [results.hosts[it] for it in host_indexes], start, end)
    members = results.select_machines(results.plan.etcd_members)
    leaders = [
        member
        for member in members
        if any(member.list_metric_values("etcd_server_is_leader", end, max(end, 0) + 2))
    ]
    print_utilization("etcd leaders", leaders, start, end)
    load_machines = results.select_machines(results.plan.load_machines)
    print_utilization("load machines", load_machines, start, end)


def print_arbiter(results: Results, start: float, end: float) -> None:
    """Prints the work of the last leader of each etcd cluster."""
    for index, address in enumerate(results.plan.etcd_members):
        member = results.machines.get(address)
        if not member or member.list_metric_values("etcd_server_is_leader", start, end)[-1:] != [1]:
            continue
        elections, proposals, puts, reads, fsyncs, fsync_seconds = (
            member.compute_metric_growth(f"etcd_{name}", start, end)
            for name in (
                "server_leader_changes_seen_total",
                "server_proposals_committed_total",
                "mvcc_put_total",
                "mvcc_range_total",
                "disk_wal_fsync_duration_seconds_count",
                "disk_wal_fsync_duration_seconds_sum",
            )
        )
        if not proposals:
            continue
        print(
            f"  etcd {index // ETCD_MEMBER_COUNT}, {start:.1f} to {end:.1f} s: {proposals:.0f} "
            f"proposals, {puts:.0f} puts, {reads:.0f} reads, {elections:.0f} elections, "
            f"{fsyncs:.0f} fsyncs of {1000 * fsync_seconds / max(1, fsyncs):.1f} ms"
        )


def list_takeovers(results: Results, failure: Failure) -> list[Reconfiguration]:
    """Returns the first takeover of each played match, with the players' switch as a further time."""
    takeovers: dict[str, Reconfiguration] = {}
    for report in sorted(results.reconfigurations, key=lambda it: -it.epoch):
        if (
            report.cause == "PrimaryLost"
            and report.replaced_index in failure.host_indexes
            and 0 <= report.times[1] - failure.offset_seconds < TAKEOVER_WINDOW_SECONDS
            and (match := results.matches.get(report.name))
        ):
            starts = (time for epoch, time in match.epoch_starts.items() if epoch >= report.epoch)
            report.times[len(PHASES) :] = [min(starts, default=math.inf)]
            takeovers[report.name] = report
    return list(takeovers.values())


def print_last_hosts(
    results: Results, failure: Failure, takeovers: dict[int, list[Reconfiguration]]
) -> None:
    """Compares the last tenth of the hosts with the others, by the slowest takeover of each."""
    slowest = {index: max(rows, key=lambda it: it.times[-1]) for index, rows in takeovers.items()}
    order = sorted(slowest, key=lambda index: slowest[index].times[-1])
    start, split = failure.offset_seconds, len(order) * 9 // 10
    end = min(slowest[order[split]].times[-1], start + TAKEOVER_WINDOW_SECONDS)
    paused = [it for time, it in results.schedule.pauses if -PAUSE_SECONDS < time - start <= 1]
    print(
        f"  means of hosts: takeovers, % idle, % stolen, stall, ms in each phase; paused {paused}"
    )
    groups = {"first 90%": order[:split], "last 10%": order[split:]}
    for label, indexes in (groups | {f"host-{it}": [it] for it in order[-3:]}).items():
        rows = []
        for index in indexes:
            host, times = results.hosts[index], [start, *slowest[index].times[1:]]
            rates = host.compute_rates(start, end)
            shares = [100 * rates[it] / host.values["core_count"] for it in ("idle", "steal")]
            stall = 1000 * max(host.select_samples("stalls", start - 0.1, end), default=0)
            phases = [1000 * (times[it + 1] - times[it]) for it in range(len(PHASES))]
            rows.append([len(takeovers[index]), *shares, stall, *phases])
        print(f"    {label:<12}" + "".join(f"{fmean(column):8.0f}" for column in zip(*rows)))


def print_copies(results: Results, failure: Failure) -> None:
    """Prints when each host had removed the lost followers of its primaries, and no more of those
    lacked a member than before the failure. The gauges are sampled once a second."""
    start, duration = failure.offset_seconds, results.plan.step_seconds
    removal_times = {
        it.host_index: it.times[-1] - start
        for it in sorted(results.reconfigurations, key=lambda it: it.times[-1])
        if it.cause == "BackupLost"
        and it.replaced_index in failure.host_indexes
        and 0 < it.times[-1] - start < results.plan.get_outage_seconds()
    }
    for column, label in ((1, "third members"), (2, "all members")):
        times, totals = [], Counter[int]()
        for index in results.shortages.keys() - set(failure.host_indexes):
            counts = {math.floor(it[0] - start): it[column] for it in results.shortages[index]}
            baseline = max(counts.get(it, 0) for it in (-2, -1))
            peak = max(range(duration), key=lambda it: counts.get(it, 0))
            later = (it + 1 for it in range(peak, duration) if counts.get(it, math.inf) <= baseline)
            host_times = [min(later, default=math.inf)] if counts.get(peak, 0) > baseline else []
            host_times += [removal_times[index]] if column == 2 and index in removal_times else []
            times += [max(host_times)] if host_times else []
            totals.update(counts)
        history = " ".join(str(totals[it]) for it in range(-1, duration, 4))
        print(f"  {label + ' back, s':<26}{format_percentiles(times, 50, 90, 100, scale=1)}")
        print(f"    matches that lack them, every 4 s from -1 s: {history}")
    survivors = [host for index, host in results.hosts.items() if index not in failure.host_indexes]
    end = start + min(compute_percentile(times, 90), duration)
    print_utilization("hosts until 90% had all members", survivors, start, end)


def print_failure(results: Results, failure: Failure) -> None:
    start, takeovers = failure.offset_seconds, list_takeovers(results, failure)
    by_host: dict[int, list[Reconfiguration]] = {}
    for report in takeovers:
        by_host.setdefault(report.host_index, []).append(report)
    print(f"\n{failure.step} at {start} s: {len(takeovers)} takeovers on {len(by_host)} hosts")
    if not takeovers:
        return
    print(f"  {'ms':<26}{'hosts done: half, 90%, last':>27}{'match: p50, p99':>18}")
    end = math.nan
    for index, phase in enumerate(PHASES, 1):
        ends = [max(it.times[index] for it in rows) - start for rows in by_host.values()]
        lengths = (
            it.times[index] - (it.times[index - 1] if index > 1 else start) for it in takeovers
        )
        print(
            f"  {phase:<26}{format_percentiles(ends, 50, 90, 100)}{format_percentiles(lengths, 50, 99)}"
        )
        end = start + min(compute_percentile(ends, 90), TAKEOVER_WINDOW_SECONDS)
    print_freezes([(results.matches[it.name], start, it.times[-1]) for it in takeovers])
    print_copies(results, failure)
    print_fleet_utilization(results, by_host, start, end)
    print_arbiter(results, start - 0.5, start + 1)
    print_arbiter(results, start + 0.5, start + 15)
    print_last_hosts(results, failure, by_host)


def print_operations(results: Results) -> None:
    print("\ncalls: count, and p50, p99 and maximum in s")
    for kind, calls in results.operations.items():
        latencies = format_percentiles(
            (end - start for _, start, end in calls), 50, 99, 100, scale=1
        )
        print(f"  {kind:<18}{len(calls):8}{latencies}")
    if starts := results.operations.get("start"):
        origin = min(start for _, start, _ in starts)
        ends = {address: end for address, _, end in sorted(starts, key=lambda it: it[2])}
        times = format_percentiles((it - origin for it in ends.values()), 50, 90, 100, scale=1)
        print(f"  half, 90% and all of the load machines had started their matches after{times} s")
        print_fleet_utilization(
            results, results.hosts, origin, compute_percentile(ends.values(), 90)
        )


def print_causes(results: Results) -> None:
    """Counts the reconfigurations of the measurement, and those whose host had a fault apart."""
    faults = [(time, PAUSE_SECONDS + 1, [index]) for time, index in results.schedule.pauses]
    for failure in results.schedule.failures:
        faults.append((failure.offset_seconds, results.plan.step_seconds, failure.host_indexes))
    counts: Counter[str] = Counter()
    for report in results.reconfigurations:
        if 0 <= report.times[1] <= results.schedule.duration_seconds:
            has_fault = any(
                0 <= report.times[1] - time < length and report.replaced_index in indexes
                for time, length, indexes in faults
            )
            counts[report.cause + (" after a fault" if has_fault else "")] += 1
    print(f"\nreconfigurations: {dict(sorted(counts.items()))}")


def print_restore(results: Results) -> None:
    if (start := results.schedule.restore_offset_seconds) is None:
        return
    end = results.schedule.duration_seconds
    print(f"\nrestore of etcd at {start} s")
    for machine in results.select_machines(results.plan.load_machines[:1]):
        print(f"  first listing: {machine.values.get('recovery') or 'none succeeded'}")
    print_freezes([(match, start, end) for match in results.matches.values()])
    for first, last in ((start + 2, start + 12), (start + 12, end - 2)):
        print_fleet_utilization(results, results.hosts, first, last)
        print_arbiter(results, first, last)


def print_phases(results: Results) -> None:
    print_operations(results)
    print("\nbefore the first fault")
    first_offset = min((it.offset_seconds for it in results.schedule.failures), default=10)
    print_freezes([(match, 0, first_offset - 5) for match in results.matches.values()])
    print_fleet_utilization(results, results.hosts, 0, first_offset - 1)
    print_arbiter(results, 0, first_offset - 1)
    for failure in results.schedule.failures:
        print_failure(results, failure)
    print_restore(results)
    print_causes(results)
