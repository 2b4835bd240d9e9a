"""A mine that gets its first time in a storm comes to run at about the rate of its crystals."""

from pathlib import Path

from _first_rate import error_ppm
from rig import require


def case(folder: Path) -> None:
    # Few seeds restart most of the voters at the wrong moment.
    error, seed = max((abs(error_ppm(folder, seed, "_stormy_start.toml")), seed) for seed in range(1, 9))
    require(error <= 3, f"on seed {seed} the mine runs {error:.1f} ppm from its crystals' mean")
