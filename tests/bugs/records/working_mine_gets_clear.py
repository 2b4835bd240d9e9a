"""In a small vein on four channels, each stamp that is within the capacity is beyond a fall in a minute."""

from pathlib import Path

from rig import Simulation, require, require_rate


def gets_clear(mine: Simulation) -> None:
    require(mine.report["not_clear"] == 0, f"{mine.report['not_clear']} stamps were not clear in a minute")


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_working_vein.toml")
    require_rate(scenario, folder, range(1, 7), "--set", "duration_s=240", judge=gets_clear)
