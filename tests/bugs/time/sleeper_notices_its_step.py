"""In a thin tunnel of sleepers, a device whose counter has leapt by two seconds is soon tight again."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_sleeper_steps.toml"), folder, range(1, 121))
