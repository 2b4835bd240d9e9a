"""The room of sixty_in_one_room.toml keeps its time on other seeds too."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("sixty_in_one_room.toml")
    for seed in (4, 7):
        Simulation(scenario, folder / str(seed), "--seed", seed).require_what_it_expects()
