"""A member of a datum of three makes its own links 4 ms wide. On every seed the mine is tight again within 150 s.

With two neighbours each way, one biased link is by itself wider than 100 us. A mine that has such links is held to
the width that it had before the lie.
"""

from pathlib import Path

from rig import SOURCE, Simulation, require, rows

LIE_S = 300


def timeline(out: Path, seed: int, *more: str) -> tuple[dict[str, str], dict[str, str]]:
    """The last row before the lie, and the last of all."""
    mine = Simulation(SOURCE / "scenarios/faults/datum-of-three-wide.toml", out,
                      "--seed", seed, "--set", "duration_s=450", *more)
    mine.require_promises()
    rounds = rows(out / "timeline.csv")
    return [row for row in rounds if float(row["t_s"]) < LIE_S][-1], rounds[-1]


def case(folder: Path) -> None:
    for seed in range(1, 7):
        _, last = timeline(folder / f"even-{seed}", seed, "--set", "radio.bad_link_share=0")
        require(float(last["groups"]) == float(last["tight"]) == 1 and float(last["half_width_p50_us"]) < 100,
                f"seed {seed} stays wide: {last['half_width_p50_us']} us, and {last['tight']} are tight")
        before, last = timeline(folder / f"biased-{seed}", seed)
        most = max(100, 1.25 * float(before["half_width_p50_us"]))
        require(float(last["groups"]) == 1 and float(last["half_width_p50_us"]) <= most,
                f"seed {seed} stays wide beside biased links: {last['half_width_p50_us']} us, not {most}")
