"""Three vehicles for each fixed device gather on a ramp. Their turns and greetings leave the air to the rest."""

import json
from pathlib import Path

from rig import Simulation, require, require_rate


def judge(mine: Simulation) -> None:
    report = json.loads((mine.out / "report.json").read_text())
    frames, greetings = report["time_frames_per_s"], report["air_sent_greeting_timed"]
    require(frames <= 3.3, f"the time takes {frames:.1f} frames a second of each device")
    require(greetings <= 2_600, f"{greetings:.0f} calls are made with greetings")
    require(report["fixed_tight_share"] >= 0.99, "the fixed devices are not tight")
    require(report["vehicle_tight_share"] >= 0.82, f"only {report['vehicle_tight_share']:.0%} of vehicles' answers are tight")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_vehicle_crowd.toml"), folder, range(1, 5), misses=1, judge=judge)
