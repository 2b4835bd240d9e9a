"""An alarm reaches the last gateway in 30 s, though liars on the way swallow calls for it and make false ones."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_liars_spoil_an_alarms_call.toml"), folder, range(1, 13))
