"""Stamps do not keep a first group out of a crowd on few channels, nor its vehicles from their sources."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_busy_grid.toml"), folder, range(1, 5), misses=1)
