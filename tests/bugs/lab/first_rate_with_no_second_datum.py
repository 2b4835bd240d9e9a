"""Every new mine runs at about the mean rate of its crystals, even if no second full datum can be founded."""

from pathlib import Path

from _first_rate import FURTHEST_PPM, error_ppm
from rig import require


def case(folder: Path) -> None:
    # About one seed in three shows it.
    for seed in range(1, 21):
        error = error_ppm(folder, seed, "_one_bay.toml")
        require(abs(error) <= FURTHEST_PPM, f"on seed {seed} the mine runs {error:.1f} ppm from its crystals' mean")
