"""The room of sixty_in_one_room.toml keeps its time on another seed too."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("sixty_in_one_room.toml")
    Simulation(scenario, folder / "out", "--seed", 4).require_what_it_expects()
