"""Devices hear two each way, and the link from 11 to 12 has faded on every channel. Two ways lead round it."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_dead_link.toml"), folder, range(1, 21), misses=1)
