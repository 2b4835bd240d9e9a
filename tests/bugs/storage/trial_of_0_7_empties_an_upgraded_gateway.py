"""As trial_empties_a_gateway_during_an_upgrade.py, but the gateway is upgraded first, and the mirror still runs 0.7."""

from pathlib import Path

import trial_empties_a_gateway_during_an_upgrade as other


def case(folder: Path) -> None:
    other.UPGRADED = "gateway"
    other.case(folder)
