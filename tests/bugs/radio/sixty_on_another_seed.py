"""The room of sixty_in_one_room.toml keeps its time on other seeds too."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("sixty_in_one_room.toml")
    # Which seeds fail changes with any change to the air.
    for seed in range(2, 18):
        Simulation(scenario, folder / str(seed), "--seed", seed).require_what_it_expects()
