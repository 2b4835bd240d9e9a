"""A tunnel of default daemons on loopback, in which each hears only those near it."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

from mine import BUILD, LOOSE_US, PATIENCE_S, ask, free_ports, must, run, until


class Tunnel:
    def __init__(self, folder: Path, size: int, reach: int) -> None:
        self.devices = [folder / f"post-{number}" for number in range(size)]
        self.authority = folder / "mine"
        self.roster = self.authority / "roster"
        self.ports = free_ports(size)
        self._running: dict[Path, subprocess.Popen[bytes]] = {}
        for number, device in enumerate(self.devices):
            near = [f"127.0.0.1:{port}" for other, port in enumerate(self.ports) if 0 < abs(other - number) <= reach]
            self.configure(device, f'folder = "{device}"\n[radio]\nlisten = "127.0.0.1:{self.ports[number]}"\n'
                                   f"peers = {json.dumps(near)}")

    def configure(self, device: Path, lines: str) -> None:
        with device.with_suffix(".toml").open("a") as config:
            config.write(lines + "\n")

    def lay_cable(self, one: Path, other: Path) -> None:
        ends = [f"127.0.0.1:{port}" for port in free_ports(2)]
        for device, (own, far) in ((one, ends), (other, ends[::-1])):
            self.configure(device, f'[gateway]\nlisten = "{own}"\npeers = ["{far}"]')

    def sign(self, *words: object, code: int = 0) -> Any:
        """A command of the authority's, beside the first device."""
        return ask("roster", *words, "--mine", self.authority, "--device", self.devices[0], code=code)

    def start(self, device: Path, build: Path = BUILD) -> None:
        with device.with_suffix(".log").open("ab") as log:
            self._running[device] = subprocess.Popen(
                [build / "bin/meshtimed", "--config", device.with_suffix(".toml")], stderr=log)

    def stop(self, device: Path, *signals: signal.Signals) -> int:
        for each in signals or [signal.SIGTERM]:
            self._running[device].send_signal(each)
        code = self._running[device].wait(PATIENCE_S)
        del self._running[device]
        return code

    def await_daemon(self, device: Path, build: Path = BUILD) -> None:
        until(lambda: self._running[device].poll() is not None
              or run(build / "bin/meshtime", "--device", device, "metrics").returncode == 0, f"{device} to start")
        assert self._running[device].poll() is None, device.with_suffix(".log").read_text()

    def await_time(self, device: Path, build: Path = BUILD) -> None:
        self.await_daemon(device, build)
        must(build / "bin/meshtime", "--device", device, "wait", "--within-us", LOOSE_US, "--timeout-s", PATIENCE_S)

    def close(self) -> None:
        for device in list(self._running):
            self.stop(device, signal.SIGKILL)
