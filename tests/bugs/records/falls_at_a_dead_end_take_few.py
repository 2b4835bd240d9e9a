"""At a dead end with twice its gateway's load, most falls take few old stamps, as records go ahead of receipts."""

from pathlib import Path
from statistics import median

from _falls import old_stamps_lost
from rig import require


def case(folder: Path) -> None:
    lost = [old_stamps_lost("_busy_gateway_and_dead_end.toml", 500, folder / str(seed), "--seed", seed)
            for seed in range(1, 6)]
    require(median(lost) <= 50, f"the falls take {lost} stamps that were over a minute old")
