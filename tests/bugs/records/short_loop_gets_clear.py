"""Only the two ends of a drive lie a fall apart. Stamps from its bypass and its stub reach both in a minute."""

from pathlib import Path

from rig import Simulation, require, require_rate


def judge(mine: Simulation) -> None:
    require(mine.report["not_clear"] == 0, f"{mine.report['not_clear']} stamps were not clear in a minute")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_short_loop.toml"), folder, range(1, 11), judge=judge)
