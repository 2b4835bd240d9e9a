"""Thirteen sleepers stamp three times a second on two channels. None waits long for its copies."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    for seed in (1, 2, 3):
        run = Simulation(Path(__file__).with_name("retries_on_two_channels.toml"), folder / str(seed), "--seed", seed)
        wait_ms = run.report["stamp_wait_p99_ms"]
        require(not run.report["stamps_not_issued"] and wait_ms <= 3000, f"stamps are in doubt, or wait {wait_ms} ms")
