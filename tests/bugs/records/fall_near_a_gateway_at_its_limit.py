"""A fall near a gateway that only just keeps up takes no stamp that is over a minute old."""

from pathlib import Path

from rig import require

from _falls import old_stamps_lost


def case(folder: Path) -> None:
    lost = [old_stamps_lost("_busy_gateway_and_dead_end.toml", 500, folder / str(seed), "--seed", seed)
            for seed in range(1, 6)]
    print("lost:", *lost)
    require(not any(lost), f"{sum(lost)} stamps that were over a minute old are lost")
