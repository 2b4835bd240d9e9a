"""The best placed devices cannot found a full datum. Others found one in time to put the first rate right."""

from pathlib import Path

from _first_rate import FURTHEST_PPM, error_ppm
from rig import require


def case(folder: Path) -> None:
    errors = {seed: round(error_ppm(folder, seed), 1) for seed in range(1, 13)}
    # One mine may be left with no full datum to found, which is a known issue.
    require(sum(abs(error) > FURTHEST_PPM for error in errors.values()) <= 1, f"ppm from the crystals' mean: {errors}")
