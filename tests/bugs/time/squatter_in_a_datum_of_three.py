"""A member of a datum of three makes its own links 4 ms wide. On every seed the mine is tight again within 150 s.

No link is biased: with two neighbours each way, one such link is by itself wider than is asked for.
"""

from pathlib import Path

from rig import SOURCE, Simulation, require, rows


def case(folder: Path) -> None:
    for seed in range(1, 7):
        mine = Simulation(SOURCE / "scenarios/faults/datum-of-three-wide.toml", folder / str(seed),
                          "--seed", seed, "--set", "duration_s=450", "--set", "radio.bad_link_share=0")
        mine.require_promises()
        last = rows(mine.out / "timeline.csv")[-1]
        require(float(last["groups"]) == float(last["tight"]) == 1 and float(last["half_width_p50_us"]) < 100,
                f"seed {seed} stays wide: {last['half_width_p50_us']} us, and {last['tight']} are tight")
