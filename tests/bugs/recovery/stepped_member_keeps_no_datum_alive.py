"""A datum that is left with two sound members and one on another time is replaced like a lost one."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_two_members_fail.toml"), folder, range(1, 11), misses=1)
