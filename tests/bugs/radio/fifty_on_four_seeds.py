"""The room of burst_in_a_packed_room.toml keeps its time through a burst on the next three seeds too."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("burst_in_a_packed_room.toml"), folder, (5, 4, 3))
