"""All devices of a mine with no feed are paused with their clocks, but their chips run on.

Right: `compare` gives no gap across the pause that misses the true one.
"""

import os
import runpy
from pathlib import Path


def case(folder: Path) -> None:
    os.environ["CHIP"] = "1"
    runpy.run_path(str(Path(__file__).with_name("paused_hypervisor_gives_a_false_gap.py")))["case"](folder)
