"""A tunnel of battery devices as processes, on the sleeping radio of scenarios/working-district.toml."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import meshtime
from rig import BUILD, run, until

SEED = int(os.environ.get("SEED", 1))
WORLD = """
duration_s = 3600
layout = "tunnel.csv"
oscillator = {shock_ppm = 5, calendar_tick_ms = 1000, batch_bias_ppm = 5}
power = {work_takes_time = true}
[radio]
bit_rate = 250_000
max_frame_bytes = 116
overhead_bytes = 17
timestamps = "mac"
channels = 16
switch_us = 192
detect_us = 160
interference_m = 190
leak_ratio = 2
faded_share = 0.1
channel_bias_us = 0.5
"""


class Sleepers:
    def __init__(self, folder: Path, size: int) -> None:
        self.devices = [folder / f"mine/devices/{number}" for number in range(size)]

    def client(self, number: int) -> meshtime.Client:
        return meshtime.Client(self.devices[number])

    def stop(self, *numbers: int) -> None:
        for number in numbers:
            os.kill(int((self.devices[number] / "pid").read_text()), signal.SIGKILL)
        until(lambda: not any((self.devices[number] / "pid").exists() for number in numbers), "their end")

    def wipe(self, number: int) -> None:
        for file in (*self.devices[number].glob("store.db*"), self.devices[number] / "newest-row"):
            file.unlink(missing_ok=True)

    def start(self, number: int) -> None:
        run(BUILD / "bin/meshtime-lab", "start", self.devices[number])


@contextlib.contextmanager
def sleepers(folder: Path, size: int, seed: int, more: str = "") -> Iterator[Sleepers]:
    """`more` has further tables of the scenario."""
    (folder / "tunnel.csv").write_text(f"tunnel,from,to,length_m\nmain,portal,,{30 * (size - 1)}\n")
    (folder / "tunnel.toml").write_text(f"seed = {seed}{WORLD}{more}")
    mine = Sleepers(folder, size)
    with subprocess.Popen([BUILD / "bin/meshtime-lab", "up", folder / "tunnel.toml", "--dir", folder / "mine",
                           "--quiet"],
                          stdout=subprocess.DEVNULL) as lab:
        try:
            until(lambda: all((device / "socket").exists() for device in mine.devices), "the lab")
            yield mine
        finally:
            lab.terminate()
