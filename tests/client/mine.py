"""Small mines of real processes on loopback, and the programs that talk to them."""

import atexit
import contextlib
import functools
import itertools
import json
import os
import re
import resource
import shutil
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
PATIENCE_S = int(os.environ.get("MESHTIME_PATIENCE_S", 240))
# Wide enough for loopback on a machine that is busy with other tests.
LOOSE_US = 20_000
# What a command prints every 10 s, and so only on a slow host.
PROGRESS = re.compile(r"^(\d+ records verified|\d+ devices, \d+ notes|\d+ of \d+ sources, \d+ new records"
                      r"|cataloguing what is new)\n", re.MULTILINE)
# The programs give no UTC once their list of leap seconds has run out.
os.environ["MESHTIME_LEAP_LIST"] = str(Path(__file__).with_name("leap-seconds.list"))
# Small disks are made in memory, and so is /tmp on some hosts.
os.environ["MESHTIME_TRIAL"] = "1"
CONFIRMED: set[Path] = set()


def run(*words: object, stdin: str = "",
        timeout_s: float | None = PATIENCE_S + 30) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([str(word) for word in words], input=stdin, capture_output=True, text=True,
                          timeout=timeout_s, check=False)


def must(*words: object) -> str:
    done = run(*words)
    assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def text(*words: object, code: int = 0, stdin: str = "") -> str:
    """Runs `meshtime`, checks its exit code, and gives all that it printed but its progress."""
    done = run(BUILD / "bin/meshtime", *words, stdin=stdin)
    assert done.returncode == code, f"{words} gave {done.returncode}, not {code}: {done.stdout}{done.stderr}"
    return done.stdout + PROGRESS.sub("", done.stderr)


def ask(*words: object, code: int = 0, stdin: str = "") -> Any:
    return json.loads(text(*words, "--json", code=code, stdin=stdin))


def confirmed(folder: Path, program: Path = BUILD / "bin/meshtime") -> Path:
    """Confirms an archive or a shelf, which need not exist yet, as its operator does once."""
    if folder not in CONFIRMED:
        must(program, "segments", "confirm", folder)
        CONFIRMED.add(folder)
    return folder


def status(device: Path, command: str = "status") -> Any:
    """What the command says, whether or not the device is synchronized."""
    return json.loads(run(BUILD / "bin/meshtime", "--json", "--device", device, command).stdout)


def warned(device: Path, words: str) -> bool:
    return any(words in warning for warning in status(device)["warnings"])


def until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)


def reserve(port: int) -> bool:
    """Keeps other tests off a free port until this process ends, even while no daemon listens on it."""
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0meshtime-test-port-{port}")
        for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
            with socket.socket(type=kind) as probe:
                probe.bind(("127.0.0.1", port))
    except OSError:
        claim.close()
        return False
    claim.detach()
    return True


def free_ports(count: int) -> list[int]:
    """They lie below those that the kernel hands out, so no other program is given one by chance."""
    return list(itertools.islice(filter(reserve, range(24_000, 32_000)), count))


@contextlib.contextmanager
def paused(daemon: "subprocess.Popen[bytes]") -> Iterator[None]:
    daemon.send_signal(signal.SIGSTOP)
    os.waitpid(daemon.pid, os.WUNTRACED)
    try:
        yield
    finally:
        daemon.send_signal(signal.SIGCONT)


class HostMine:
    """Real `meshtimed` daemons that all hear each other, provisioned as an operator would."""

    def __init__(self, folder: Path, size: int, anchors: int = 0, tolerated: int = 1, build: Path = BUILD) -> None:
        self.devices = [folder / f"device{number}" for number in range(size)]
        self.roster = folder / "mine/roster"
        self.build = build
        self._running: dict[Path, subprocess.Popen[bytes]] = {}
        mine = ["--mine", self.roster.parent]
        self._provision("init", *mine, "--frames-per-s", 10, "--tolerated-faults", tolerated)
        for number, device in enumerate(self.devices):
            key = self._provision("keygen", "--device", device)["key"]
            self._provision("enrol", *mine, key, "--name", f"post-{number}",
                            "--role", "anchor" if number < anchors else "fixed")
        self._provision("seal", *mine)
        addresses = [f"127.0.0.1:{port}" for port in free_ports(size)]
        for device, own in zip(self.devices, addresses):
            self._provision("install", self.roster, "--device", device)
            peers = json.dumps([address for address in addresses if address != own])
            self.configure(device, f'listen = "{own}"\npeers = {peers}')

    def _provision(self, *words: object) -> Any:
        return json.loads(must(self.build / "bin/meshtime", "--json", "roster", *words))

    def survey(self) -> None:
        self._provision("survey", "--mine", self.roster.parent,
                        *(f"--together=post-{number}" for number in range(len(self.devices))))
        for device in self.devices:
            self._provision("install", self.roster, "--device", device)

    def configure(self, device: Path, radio: str) -> None:
        device.with_suffix(".toml").write_text(f'folder = "{device}"\n[radio]\n{radio}\n')

    def add_config(self, device: Path, lines: str) -> None:
        with device.with_suffix(".toml").open("a") as config:
            config.write(lines + "\n")

    def log(self, device: Path) -> str:
        return device.with_suffix(".log").read_text()

    def start(self, device: Path, *prefix: str) -> None:
        with device.with_suffix(".log").open("ab") as log:
            daemon = self._running[device] = subprocess.Popen(
                [*prefix, self.build / "bin/meshtimed", "--config", device.with_suffix(".toml")], stderr=log)
        until(lambda: daemon.poll() is not None
              or run(self.build / "bin/meshtime", "--device", device, "metrics").returncode == 0, "the daemon")
        assert daemon.poll() is None, self.log(device)

    def settle(self) -> None:
        """Starts every daemon that is not running, and waits until all are synchronized."""
        for device in self.devices:
            if device not in self._running:
                self.start(device)
        for device in self.devices:
            must(self.build / "bin/meshtime", "--device", device, "wait", "--within-us", LOOSE_US,
                 "--timeout-s", PATIENCE_S)

    def stop(self, device: Path, how: signal.Signals = signal.SIGTERM) -> None:
        daemon = self._running.pop(device)
        daemon.send_signal(how)
        daemon.send_signal(signal.SIGINT)  # A second signal cuts a hand-over short.
        daemon.wait()

    def paused(self, device: Path) -> contextlib.AbstractContextManager[None]:
        return paused(self._running[device])

    @contextlib.contextmanager
    def unable_to_write(self, device: Path) -> Iterator[None]:
        daemon = self._running[device]
        limits = resource.prlimit(daemon.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(daemon.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        try:
            yield
        finally:
            resource.prlimit(daemon.pid, resource.RLIMIT_FSIZE, limits)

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

    def own_mine(self, size: int, anchors: int = 0, tolerated: int = 1, build: Path = BUILD) -> HostMine:
        """One that is not started yet, and lasts as long as this test."""
        mine = HostMine(Path(tempfile.mkdtemp(dir=self.folder)), size, anchors, tolerated, build)
        self.addCleanup(mine.close)
        return mine

    def check_with_promtool(self, metrics: str) -> None:
        if not shutil.which("promtool"):
            self.skipTest("only CI installs promtool, since its package starts a server")
        done = run("promtool", "check", "metrics", stdin=metrics)
        self.assertEqual((done.returncode, done.stdout + done.stderr), (0, ""))


@functools.cache
def shared_mine() -> HostMine:
    """A cold start takes about 20 s, so all the tests in one process use the same five daemons."""
    folder = tempfile.mkdtemp(prefix="meshtime-")
    atexit.register(shutil.rmtree, folder)
    mine = HostMine(Path(folder), 5)
    mine.survey()
    atexit.register(mine.close)
    return mine


class MineTest(FolderTest):
    def setUp(self) -> None:
        self.mine = shared_mine()
        self.mine.settle()
        self.device = self.mine.devices[0]
