"""Other traffic takes a noisy junction's air for 70 s. From 100 s later the mine has its time, whatever records wait.

With CONTROL=1 nobody stamps.
"""

import os
from pathlib import Path

from rig.fixed_devices import require_fixed_synchronized


def case(folder: Path) -> None:
    more = ("--set", "load.stamps_per_s=0") if os.environ.get("CONTROL") else ()
    require_fixed_synchronized(Path(__file__).with_name("_time_returns_at_a_noisy_junction.toml"), folder, (1, 2, 3, 4),
                               0.75, *more)
