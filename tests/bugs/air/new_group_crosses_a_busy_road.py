"""A road with five vehicles for each fixed device loses its datum.
From two minutes later, the fixed devices have the time, and vehicles that go unanswered do not fill the air.

With CONTROL=1 nobody stamps.
"""

import json
import os
from pathlib import Path
from statistics import mean

from rig import require
from rig.fixed_devices import require_fixed_synchronized, without_event

SCENARIO = Path(__file__).with_name("_new_group_crosses_a_busy_road.toml")


def case(folder: Path) -> None:
    scenario = without_event(SCENARIO, "burst", folder) if os.environ.get("CONTROL") else SCENARIO
    require_fixed_synchronized(scenario, folder, (2, 3), 0.9)
    frames = mean(json.loads(report.read_text())["time_frames_per_s"] for report in folder.glob("*/report.json"))
    require(frames <= 7, f"the time takes {frames:.1f} frames a second of each device")
