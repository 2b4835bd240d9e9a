"""Thirteen sleepers stamp three times a second on two channels. None waits long for its copies."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    waits_ms = []
    for seed in (1, 2, 3):
        run = Simulation(Path(__file__).with_name("retries_on_two_channels.toml"), folder / str(seed), "--seed", seed)
        require(not run.report["stamps_not_issued"], "stamps are in doubt")
        waits_ms.append(run.report["stamp_wait_p99_ms"])
    require(max(waits_ms) <= 3000, f"stamps wait {[wait for wait in waits_ms if wait > 3000]} ms")
