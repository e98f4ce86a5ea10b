"""All scenarios by name. Importing a module registers its scenarios."""

import claim_scenarios  # noqa: F401
import outbound_scenarios  # noqa: F401
import spare_scenarios  # noqa: F401
from scenarios import SCENARIOS

__all__ = ["SCENARIOS"]
