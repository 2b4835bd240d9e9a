"""A fall near a busy gateway takes only the stamps of its last minute, even at a dead end."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _falls import old_stamps_lost
from rig import require


def case(folder: Path) -> None:
    def lost_on(seed: int) -> int:
        return old_stamps_lost("_busy_gateway_and_dead_end.toml", 500, folder / str(seed), "--seed", seed,
                               "--set", "load.stamps_per_s=6")

    with ThreadPoolExecutor(2) as pool:
        lost = [*pool.map(lost_on, range(1, 13))]
    require(not any(lost), f"stamps that were over a minute old are lost: {lost}")
