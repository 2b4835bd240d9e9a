"""On a sleeping radio, a clock that leaps and then runs 1,526 ppm fast is flagged within a minute."""

from pathlib import Path

from rig import SOURCE, Simulation


def case(folder: Path) -> None:
    for seed in (806128, *range(1, 20)):
        Simulation(SOURCE / "experiments/open-faults/seed-806128.toml", folder / str(seed), "--seed", seed,
                   "--set", "duration_s=200", "--set", "settle_s=190").require_promises()
