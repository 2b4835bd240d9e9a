"""On four channels, a liar says in every turn that its time is in need of air. The others' work still goes on."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_liar_claims_the_air.toml"), folder, range(1, 5))
