"""Alarms reach a gateway within 30 s of a heal, though the devices on their way restart."""

from pathlib import Path

from rig import Simulation, require
from rig.simulated import OF_LATENESS, OF_SERVICE, rows

HEAL_S, WITHIN_S = 150, 30
SCENARIO = Path(__file__).with_name("_alarms_among_restarts.toml")


def case(folder: Path) -> None:
    for seed in (1, 2, 3, 4):
        mine = Simulation(SCENARIO, folder / str(seed), "--seed", seed, may_break=OF_SERVICE | OF_LATENESS)
        stamps = rows(mine.out / "stamps.csv")
        heal_ns = min(int(row["true_ns"]) for row in stamps) + HEAL_S * 10**9
        waits_s = [(int(row["archived_ns"]) - max(int(row["true_ns"]), heal_ns)) / 1e9 if row["archived_ns"]
                   else float("inf") for row in stamps if row["urgent"] == "1" and row["id"]]
        require(max(waits_s) <= WITHIN_S, f"an alarm came {max(waits_s):.0f} s after its way had opened")
