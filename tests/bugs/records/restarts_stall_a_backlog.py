"""The backlog of a cut is beyond a fall a minute after the heal, though devices on its way restart."""

from pathlib import Path

from rig import Simulation, require, require_rate


def gets_clear(mine: Simulation) -> None:
    require(mine.report["not_clear"] == 0, f"{mine.report['not_clear']} stamps were not clear in a minute")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_restarts_beside_a_backlog.toml"), folder, (1, 2), judge=gets_clear)
