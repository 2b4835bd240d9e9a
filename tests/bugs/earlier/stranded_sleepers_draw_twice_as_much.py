"""A fall parts the last two battery devices of a tunnel from the rest, for two hours.

Right: once half an hour has passed, they draw at most half as much again as before. In 0.4 they drew a quarter
more. With CONTROL=1 the cut heals after five minutes. SEED chooses another seed.
"""

import os
from pathlib import Path

from rig import require
from rig.batteries import currents


def case(folder: Path) -> None:
    seed = int(os.environ.get("SEED", 1))
    for_s = 300 if os.environ.get("CONTROL") else 7200
    cut = f'[[event]]\nat_s = 400\ndo = "cut"\nwhere = ["drive@315"]\nfor_s = {for_s}\n'
    calm = currents(folder / "calm", 360, "duration_s = 900\nsettle_s = 300\n", seed=seed)[-1]
    alone = currents(folder / "cut", 360, "duration_s = 7500\nsettle_s = 2200\nsample_s = 10\n", cut, seed)[-1]
    print(f"{calm:.2f} mA in calm, and {alone:.2f} mA after the cut")
    require(alone <= 1.5 * calm, f"the last device goes from {calm:.2f} to {alone:.2f} mA")
