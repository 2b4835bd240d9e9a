"""Among processes, counters that leap a day in turn put no sound neighbour's later stamps in doubt."""

from pathlib import Path

from _leaps import judge


def case(folder: Path) -> None:
    judge(folder, "run", "--speed", 20)
