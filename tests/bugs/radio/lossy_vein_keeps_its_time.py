"""A thin vein keeps its time on four channels that lose frames and fade."""

from pathlib import Path

from rig import Simulation, require, require_rate


def judge(mine: Simulation) -> None:
    share = float(mine.report["synchronized_share"])
    require(share >= 0.99, f"synchronized_share is {share}, not >= 0.99")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_lossy_vein.toml"), folder, range(3, 13), judge=judge)
