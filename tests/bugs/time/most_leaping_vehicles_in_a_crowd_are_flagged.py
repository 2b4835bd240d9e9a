"""In heavy traffic, a vehicle whose counter leaps is flagged on most seeds, and usually within seconds."""

from pathlib import Path
from statistics import median

from rig import Simulation, require, rows

SCENARIO = Path(__file__).with_name("_vehicle_leaps_in_a_crowd.toml")
SEEDS, MISSES = range(1, 9), 1
FAULTY, LEAPS_S, USUAL_S = "13", 80, 14


def case(folder: Path) -> None:
    missed, waits_s = [], []
    for seed in SEEDS:
        mine = Simulation(SCENARIO, folder / str(seed), "--seed", seed, may_break={"unflagged"})
        missed += [seed] * ("unflagged" in mine.broken)
        require(len(missed) <= MISSES, f"nobody flags it on seeds {missed}")
        waits_s.append(min(((int(row["true_ns"]) - int(mine.report["start_ns"])) / 1e9 - LEAPS_S
                            for row in rows(mine.out / "flags.csv") if row["accused"] == FAULTY != row["accuser"]),
                           default=60))
    print("seconds to the first flag:", *map(round, waits_s))
    require(median(waits_s) <= USUAL_S, f"it is usually flagged after {median(waits_s):.0f} s")
