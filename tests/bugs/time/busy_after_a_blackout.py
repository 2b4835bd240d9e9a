"""Every stamp that is asked for in the half minute after a blackout is issued."""

from pathlib import Path

from rig import Simulation, require, rows


def case(folder: Path) -> None:
    refused = []
    for seed in (6, 2, 8, 1, 3, 4, 5, 7):
        out = folder / str(seed)
        Simulation(Path(__file__).with_name("_busy_after_a_blackout.toml"), out, "--seed", seed).require_promises()
        stamps = rows(out / "stamps.csv")
        start = int(stamps[0]["true_ns"])
        refused.append(sum(81e9 < int(each["true_ns"]) - start < 115e9 and not each["issued_ns"] for each in stamps))
    require(not any(refused), f"{max(refused)} stamps were not issued on the worst seed, of {refused}")
