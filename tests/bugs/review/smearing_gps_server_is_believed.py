"""Two anchors each have a GPS server of stratum 1. Both servers are halfway through a day's linear leap smear.

Right: "A server is refused if it smears leap seconds" (docs/daemon.md), so no device gives a false UTC.
With CONTROL=1 the servers do not smear.
"""

from pathlib import Path

from rig.outside import require_true_utc


def case(folder: Path) -> None:
    require_true_utc(folder, 1, lambda second: -(43_200 + second) / 86_400, seconds=70)
