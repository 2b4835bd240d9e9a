"""On mains and with no gateway, the stamps that are made beside a fall get beyond the next in a minute."""

from pathlib import Path

from rig import SOURCE, Simulation, require, require_rate


def judge(mine: Simulation) -> None:
    require(mine.report["not_clear"] == 0, f"{mine.report['not_clear']} stamps were not clear in a minute")


def case(folder: Path) -> None:
    require_rate(SOURCE / "scenarios/faults/unanchored-inquiry.toml", folder, range(77, 81), judge=judge)
