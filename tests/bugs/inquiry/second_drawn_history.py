"""On a drawn history, all the inquiry's answers agree with each other and with the truth."""

from pathlib import Path

from _agreement import judge


def case(folder: Path) -> None:
    judge(folder, 2)
