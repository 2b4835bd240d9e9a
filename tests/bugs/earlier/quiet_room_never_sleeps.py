"""Sixty battery devices stand in one room, on one channel. Each stamps about once in five minutes.

Right: the median device draws at most 3 mA. With CONTROL=1 there are forty. SEED chooses another seed.
"""

import os
import statistics
from pathlib import Path

from rig import require
from rig.batteries import currents


def case(folder: Path) -> None:
    count = 40 if os.environ.get("CONTROL") else 60
    scenario = "duration_s = 600\nsettle_s = 420\n[mine]\nspacing_m = 2\n[load]\nstamps_per_s = 0.2\n"
    median = statistics.median(currents(folder / "room", 2 * (count - 1), scenario,
                                        seed=int(os.environ.get("SEED", 1))))
    print(f"{count} devices: {median:.2f} mA")
    require(median <= 3, f"the median device draws {median:.2f} mA")
