"""In heavy traffic, a vehicle whose counter leaps is flagged on most seeds."""

from pathlib import Path

from rig import Simulation, require

SCENARIO = Path(__file__).with_name("_vehicle_leaps_in_a_crowd.toml")
SEEDS, MISSES = range(1, 9), 1


def case(folder: Path) -> None:
    missed = []
    for seed in SEEDS:
        mine = Simulation(SCENARIO, folder / str(seed), "--seed", seed, may_break={"unflagged"})
        missed += [seed] * ("unflagged" in mine.broken)
        require(len(missed) <= MISSES, f"nobody flags it on seeds {missed}")
