"""Minutes after a burst among forty-one sleepers on one channel, every stamp is issued again."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    for seed in (1, 3):
        run = Simulation(Path(__file__).with_name("burst_in_a_full_room.toml"), folder / str(seed), "--seed", seed)
        require(not run.report["stamps_not_issued"], f"{run.report['stamps_not_issued']} stamps are not issued")
