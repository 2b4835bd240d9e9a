"""How far the rate that a new mine keeps is from the mean of its crystals."""

from collections import defaultdict
from pathlib import Path
from statistics import mean, median

from rig import Simulation, rows

# The first rate is put right if it is 5 ppm from what the voters measure, and each measures only those around it.
FURTHEST_PPM = 15


def rates_ppm(answers: list[dict[str, str]], clock: str) -> list[float]:
    """Each device's, against true time, over its last 30 readings."""
    tracks = defaultdict(list)
    for row in answers:
        if row[clock]:
            tracks[row["device"]].append((int(row["true_ns"]), int(row[clock])))
    ends = [(track[-30], track[-1]) for track in tracks.values() if len(track) >= 30]
    return [1e6 * ((last[1] - first[1]) / (last[0] - first[0]) - 1) for first, last in ends]


def error_ppm(folder: Path, seed: int, scenario: str = "_thin_loop.toml") -> float:
    mine = Simulation(Path(__file__).with_name(scenario), folder / str(seed), "--seed", seed)
    mine.require_promises()
    answers = rows(mine.out / "answers.csv")
    return median(rates_ppm(answers, "time_ns")) - mean(rates_ppm(answers, "counter_ns"))
