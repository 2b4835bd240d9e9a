"""Small mines of real processes on loopback, and the programs that talk to them."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("MESHTIME_BUILD", SOURCE / "build"))
PATIENCE_S = 240
# Wide enough for loopback on a machine that is busy with other tests.
LOOSE_US = 20_000


def run(*words: object, stdin: str = "") -> "subprocess.CompletedProcess[str]":
    return subprocess.run([str(word) for word in words], input=stdin, capture_output=True, text=True,
                          timeout=PATIENCE_S + 30, check=False)


def text(*words: object, code: int = 0, stdin: str = "") -> str:
    """Runs `meshtime`, checks its exit code, and gives all that it printed."""
    done = run(BUILD / "bin/meshtime", *words, stdin=stdin)
    assert done.returncode == code, f"{words} gave {done.returncode}, not {code}: {done.stdout}{done.stderr}"
    return done.stdout + done.stderr


def ask(*words: object, code: int = 0, stdin: str = "") -> Any:
    return json.loads(text(*words, "--json", code=code, stdin=stdin))


def until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(count)]
        for each in sockets:
            each.bind(("127.0.0.1", 0))
        ports = [each.getsockname()[1] for each in sockets]
    return ports


class HostMine:
    """Real `meshtimed` daemons that all hear each other, provisioned as an operator would."""

    def __init__(self, folder: Path, size: int) -> None:
        self.devices = [folder / f"device{number}" for number in range(size)]
        self.roster = folder / "mine/roster"
        self._running: dict[Path, subprocess.Popen[bytes]] = {}
        text("roster", "init", "--mine", self.roster.parent, "--frames-per-s", 10)
        for device in self.devices:
            key = ask("roster", "keygen", "--device", device)["key"]
            text("roster", "enrol", "--mine", self.roster.parent, key)
        text("roster", "seal", "--mine", self.roster.parent)
        addresses = [f"127.0.0.1:{port}" for port in free_ports(size)]
        for device, own in zip(self.devices, addresses):
            text("roster", "install", self.roster, "--device", device)
            peers = json.dumps([address for address in addresses if address != own])
            device.with_suffix(".toml").write_text(f'folder = "{device}"\n[radio]\nlisten = "{own}"\npeers = {peers}\n')

    def start(self, device: Path) -> None:
        with device.with_suffix(".log").open("ab") as log:
            self._running[device] = subprocess.Popen(
                [BUILD / "bin/meshtimed", "--config", device.with_suffix(".toml")], stderr=log)
        until(lambda: run(BUILD / "bin/meshtime", "--device", device, "metrics").returncode == 0, "the daemon")

    def start_all(self) -> None:
        for device in self.devices:
            self.start(device)
        self.settle()

    def settle(self) -> None:
        for device in self._running:
            text("--device", device, "wait", "--within-us", LOOSE_US, "--timeout-s", PATIENCE_S)

    def stop(self, device: Path, how: signal.Signals = signal.SIGTERM) -> None:
        daemon = self._running.pop(device)
        daemon.send_signal(how)
        daemon.wait()

    @contextlib.contextmanager
    def paused(self, device: Path) -> Iterator[None]:
        daemon = self._running[device]
        daemon.send_signal(signal.SIGSTOP)
        os.waitpid(daemon.pid, os.WUNTRACED)
        try:
            yield
        finally:
            daemon.send_signal(signal.SIGCONT)

    def close(self) -> None:
        for device in list(self._running):
            self.stop(device)


class FolderTest(unittest.TestCase):
    """Its tests share one temporary folder."""

    folder: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="meshtime-")))

    def write(self, name: str, content: str = "") -> Path:
        path = self.folder / name
        path.write_text(content or name)
        return path


class MineTest(FolderTest):
    """Its tests share five daemons."""

    mine: HostMine
    device: Path

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.mine = HostMine(cls.folder, 5)
        cls.addClassCleanup(cls.mine.close)
        cls.device = cls.mine.devices[0]
        cls.mine.start_all()
