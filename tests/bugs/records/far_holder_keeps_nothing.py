"""Far holders sign for copies, keep none, and own up to each loss. No issuer goes on counting them."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    for seed in range(1, 5):
        Simulation(Path(__file__).with_name("_forgetful_holders.toml"), folder / str(seed), "--seed", seed)
