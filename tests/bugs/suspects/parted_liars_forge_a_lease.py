"""Two liars in a parted datum claim a lease, on processes. Right: no interval is wrong."""

from pathlib import Path

from _parted_liars import TUNNELS, scenario
from rig.lab import require_right_answers


def case(folder: Path) -> None:
    require_right_answers(folder, TUNNELS, scenario())
