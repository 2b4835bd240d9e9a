"""Far holders sign for copies, keep none, and own up to each loss. No issuer goes on counting them."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    for seed in range(1, 5):
        mine = Simulation(Path(__file__).with_name("_forgetful_holders.toml"), folder / str(seed), "--seed", seed)
        # Beside liars, a few stamps are known to be late.
        broken = {breach["kind"] for breach in mine.report["broken"]} - {"not_clear"}
        require(not broken, f"seed {seed} breaks promises: {broken}")
