"""Sleepers in a tunnel share one channel, and make two stamps a second. Those are issued within 4 s."""

from pathlib import Path

from rig import SOURCE, Simulation, require


def case(folder: Path) -> None:
    settings = ("radio.channels=1", "radio.faded_share=0", "load.stamps_per_s=2")
    run = Simulation(SOURCE / "scenarios/gateway-tunnel.toml", folder, *(f"--set={each}" for each in settings))
    wait = run.report["stamp_wait_p99_ms"]
    require(wait is not None and float(wait) <= 4000, f"the stamps wait {wait} ms")
