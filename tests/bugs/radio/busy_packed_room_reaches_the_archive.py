"""Fifty sleepers on one channel that stamp once a second get that to a gateway in the room in time."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    for seed in (1, 2, 3, 4):
        run = Simulation(Path(__file__).with_name("_busy_packed_room.toml"), folder / str(seed), "--seed", seed)
        share = run.report["archived_in_120s_share"]
        require(share >= 0.9, f"archived_in_120s_share is {share}, not >= 0.9")
