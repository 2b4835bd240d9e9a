"""As old_era_misses_utc_beside_anchored_neighbours.py, but `wait` has assured the device's bound within its group.

It can keep that, or leave the old era, and not both.
"""

from pathlib import Path

import old_era_misses_utc_beside_anchored_neighbours


def case(folder: Path) -> None:
    old_era_misses_utc_beside_anchored_neighbours.case(
        folder, ("wait", "--group", "--within-us", 100_000, "--timeout-s", 0))
