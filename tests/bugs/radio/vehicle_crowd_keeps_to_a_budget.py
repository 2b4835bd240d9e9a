"""Three vehicles for each fixed device gather on a ramp, and nobody stamps. Their time takes little of the air."""

import json
from pathlib import Path

from rig import Simulation, require, require_rate


def judge(mine: Simulation) -> None:
    report = json.loads((mine.out / "report.json").read_text())
    frames, greetings = report["time_frames_per_s"], report["air_sent_greeting_timed"]
    require(frames <= 3, f"the time takes {frames:.1f} frames a second of each device")
    require(greetings <= 1_900, f"{greetings:.0f} calls are made with greetings")
    require(report["fixed_tight_share"] >= 0.99, "the fixed devices are not tight")
    tight = report["vehicle_tight_share"]
    require(tight >= 0.88, f"only {tight:.0%} of the vehicles' answers are tight")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_vehicle_crowd.toml"), folder, range(1, 5),
                 "--set", "load.stamps_per_s=0", misses=1, judge=judge)
