"""Three liars round a dead crossing, in a surveyed mine. Right: the vehicles' answers are right."""

from pathlib import Path

from _three_liars import require_right_vehicles


def case(folder: Path) -> None:
    require_right_vehicles(folder, surveyed=True)
