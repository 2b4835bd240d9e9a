"""A mine that loses members during a hand-over is within a millisecond two minutes after they are back."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    for seed in range(1, 41):
        Simulation(Path(__file__).with_name("_loss_in_a_hand_over.toml"), folder / str(seed),
                   "--seed", seed).require_what_it_expects()
