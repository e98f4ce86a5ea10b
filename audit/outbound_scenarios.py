"""Fault schedules for matches that call a backend through a gateway."""

import signal
import time

from harness import Harness
from local_cluster import Cluster
from outbound_checker import GATEWAY_REPLACEMENT_SECONDS
from record import Interval
from scenarios import (
    fail_and_restart,
    inject_random_faults,
    kill_pause_and_partition_primaries,
    register_scenario,
)


def start_fleet_with_backend(harness: Harness, host_count: int, gateway_count: int) -> Cluster:
    harness.start_backend()
    harness.cluster.options += ["--gateways", str(gateway_count)]
    return harness.start_fleet(host_count)


@register_scenario
def fail_hosts_with_outbound_streams(harness: Harness) -> None:
    cluster = start_fleet_with_backend(harness, 4, 1)
    for duration in (0.04, 0.06, 0.1, 0.5, 2):
        kill_pause_and_partition_primaries(harness, duration)
    cluster.run_command("host", "drain", harness.pick_members().primary)


@register_scenario
def mix_random_faults_with_outbound_streams(harness: Harness) -> None:
    start_fleet_with_backend(harness, 4, 2)
    for _ in range(8):
        inject_random_faults(harness, 16, harness.random.randrange(4, 16))


@register_scenario
def hold_outbound_streams(harness: Harness) -> None:
    """A primary without a backup sends no request, and its death resets no connection."""
    cluster = start_fleet_with_backend(harness, 2, 1)
    for duration in (1, 8, 3):  # 8 s exceed the time after which a silent gateway is replaced.
        names = harness.list_live_matches()
        primary, backup = harness.pick_members().hosts[:2]
        with harness.exempt_matches(names):
            cluster.cut_links([(primary, backup)])
            with harness.exempt_matches(names, is_held=True):
                time.sleep(duration)
                cluster.kill_hosts(primary)
            cluster.heal_network()
            cluster.restart_hosts(primary, disk="empty")
        harness.wait_for_protection()


@register_scenario
def pause_gateway_during_failovers(harness: Harness) -> None:
    """A pause of less than 4 s resets no connection."""
    cluster = start_fleet_with_backend(harness, 4, 1)
    pid = cluster.get_gateway_pid("gateway-1")
    for duration in (0.5, 2, 3.5, 3.5):
        host = harness.pick_members().primary
        pause = Interval(time.time(), time.time() + duration)
        harness.record.gateway_pauses.append(pause)
        cluster.halt_process(pid, signal.SIGSTOP)
        time.sleep(duration / 2)
        cluster.stop_hosts(host)
        time.sleep(max(0, pause.end - time.time()))
        cluster.resume_process(pid)
        fail_and_restart(harness, host)
        time.sleep(1)


@register_scenario
def fail_gateways(harness: Harness) -> None:
    """A gateway stops, with or without a primary. It is then killed, or resumes with old buffers."""
    cluster = start_fleet_with_backend(harness, 4, 2)
    for index, offset in enumerate((None, 0, 2.5, 5)):
        pid = cluster.get_gateway_pid(f"gateway-{index % 2 + 1}")
        host = harness.pick_members().primary
        harness.record.gateway_loss_times.append(loss_time := time.time())
        cluster.halt_process(pid, signal.SIGSTOP)
        if offset is not None:
            time.sleep(offset)
            cluster.stop_hosts(host)
        time.sleep(loss_time + GATEWAY_REPLACEMENT_SECONDS + 0.5 - time.time())
        if index in (0, 3):
            cluster.halt_process(pid, signal.SIGKILL)
        else:
            cluster.resume_process(pid)
        fail_and_restart(harness, host)  # `cluster up` also restarts a dead gateway.
        time.sleep(2)
    requests = [r for c in harness.record.backend_connections for r in c.requests[:1]]
    reset_count = len({r.instance_id for r in requests if r.last_error})
    match_count = len(harness.record.outcomes)
    detail = f"{reset_count} of {match_count} matches saw a reset"
    harness.expect_true("scenario", reset_count == match_count, detail)


@register_scenario
def fail_gateway_during_host_pauses(harness: Harness) -> None:
    """The gateway dies silently, and the primary of the match pauses every 3 s afterwards."""
    harness.start_backend()
    cluster = harness.cluster
    harness.start_fleet(4, match_count=1)
    cluster.options += ["--gateways", "2"]
    cluster.run_cluster_up(cluster.hosts[0])
    harness.record.gateway_loss_times.append(time.time())
    cluster.halt_process(cluster.get_gateway_pid("gateway-1"), signal.SIGSTOP)
    for _ in range(7):
        time.sleep(1)
        cluster.stop_hosts(host := harness.pick_members().primary)
        time.sleep(2)
        cluster.resume_hosts(host)
    cluster.halt_process(cluster.get_gateway_pid("gateway-1"), signal.SIGKILL)
    time.sleep(GATEWAY_REPLACEMENT_SECONDS)
