"""Two anchors each have a server of stratum 2. Both are in the last 75 s of a day's smear, along ntpd's cosine.

Right: "A server is refused if it smears leap seconds" (docs/daemon.md), so no device gives a false UTC.
With CONTROL=1 the servers do not smear.
"""

import math
from pathlib import Path

from rig.outside import require_true_utc


def case(folder: Path) -> None:
    require_true_utc(folder, 2, lambda second: -(1 - math.cos(math.pi * (86_325 + second) / 86_400)) / 2, seconds=70)
