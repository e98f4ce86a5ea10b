"""All scenarios by name. Importing a module registers its scenarios, which have four copies."""

from collections.abc import Callable
from functools import partial

import claim_scenarios  # noqa: F401
import outbound_scenarios  # noqa: F401
import quorum_scenarios
import result_scenarios  # noqa: F401
import scenarios
import spare_scenarios  # noqa: F401
from harness import Harness
from scenarios import SCENARIOS

__all__ = ["SCENARIOS"]

Scenario = Callable[[Harness], None]


def run_variant(configure_harness: Scenario, scenario: Scenario, harness: Harness) -> None:
    configure_harness(harness)
    scenario(harness)


def register_variants(suffix: str, configure_harness: Scenario, *base_scenarios: Scenario) -> None:
    for scenario in base_scenarios:
        name = f"{scenario.__name__}_with_{suffix}"
        SCENARIOS[name] = partial(run_variant, configure_harness, scenario)


register_variants(
    "page_spares",
    Harness.enable_page_spares,
    scenarios.pause_hosts,
    scenarios.fail_primary_then_backup,
    scenarios.fail_backup_then_primary,
    scenarios.fail_primary_then_spare,
    scenarios.fail_racing_members,
    scenarios.stage_returned_hosts,
    scenarios.return_spares_during_failovers,
    scenarios.mix_random_faults_with_deaths,
)
register_variants(
    "two_copies",
    partial(Harness.set_copy_count, copy_count=2),
    scenarios.pause_seal_quorums,
    scenarios.lose_seal_quorums,
    scenarios.resume_removed_hosts,
    scenarios.resume_last_needed_member,
    scenarios.suspend_builtin_arbiter,
    scenarios.partition_with_etcd,
    scenarios.partition_peers,
)
register_variants(
    "three_copies",
    partial(Harness.set_copy_count, copy_count=3),
    scenarios.lose_seal_quorums,
    scenarios.suspend_builtin_arbiter,
    scenarios.mix_random_faults_with_deaths,
    quorum_scenarios.kill_two_hosts,
    quorum_scenarios.damage_one_member,
    quorum_scenarios.pause_the_only_intact_member,
)
