"""Three liars round a dead crossing, in a surveyed mine. Right: the vehicles' answers are right."""

from pathlib import Path

from _three_liars import TUNNELS, scenario
from rig.lab import require_right_answers


def case(folder: Path) -> None:
    require_right_answers(folder, TUNNELS, scenario(surveyed=True), speed=5)
