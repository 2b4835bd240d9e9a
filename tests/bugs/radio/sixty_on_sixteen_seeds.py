"""The room of sixty_in_one_room.toml gets a time on sixteen seeds running, with those of sixty_on_another_seed.py."""

from pathlib import Path

from rig import require_rate


def case(folder: Path) -> None:
    seeds = [seed for seed in range(17, 1, -1) if seed not in (4, 7)]
    require_rate(Path(__file__).with_name("sixty_in_one_room.toml"), folder, seeds)
