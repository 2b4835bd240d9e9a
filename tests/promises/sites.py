"""The two kinds of mine, behind one interface: default daemons on loopback, and the lab's sleeping radio."""

import abc
import contextlib
import http.client
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import meshtime
from feeds import SECOND, true_posix_ns
from plan import Fault, Plan
from rig import BUILD, Bridge, Mine, fill, run, text, until, within
from rig.daemons import PORT

SPACING_M = 30
SMALL_DISK_MB = 64
PAGE_PORT = 8080
SLEEPING_WORLD = """
[oscillator]
shock_ppm = 5
calendar_tick_ms = 1000
batch_bias_ppm = 5
[radio]
bit_rate = 250_000
max_frame_bytes = 116
overhead_bytes = 17
timestamps = "mac"
loss = 0.05
channels = 16
switch_us = 192
detect_us = 160
interference_m = 190
leak_ratio = 2
faded_share = 0.1
channel_bias_us = 0.5
[power]
work_takes_time = true
"""


class Site(abc.ABC):
    roster: Path
    devices: list[Path]
    archives: dict[int, Path]
    collector: Path
    zero: int
    speed = 1.0
    cable = ""  # The address of a gateway that a mirror can call.
    moving_archives = threading.Lock()

    @abc.abstractmethod
    def running(self) -> contextlib.AbstractContextManager[None]:
        """Starts the mine, and at the end kills it."""

    @abc.abstractmethod
    def true(self) -> int:
        """True time now."""

    @abc.abstractmethod
    def pid(self, device: int) -> int | None:
        """None unless it is running."""

    @abc.abstractmethod
    def start(self, device: int) -> None:
        """Returns once the device answers."""

    @abc.abstractmethod
    def hindered(self, fault: Fault) -> contextlib.AbstractContextManager[None]:
        """A cut, an unheard device or a full disk."""

    def exit_code(self, device: int) -> int:
        """Of one that has ended. Only the lab can see its own devices'."""
        return 0

    def vehicles(self) -> dict[int, int]:
        """The fixed device that each is nearest to."""
        return {}

    def at(self, seconds: float) -> int:
        return self.zero + int(seconds * SECOND)

    def sleep(self, seconds: float) -> None:
        time.sleep(max(seconds, 0) / self.speed)

    def sleep_until(self, seconds: float) -> None:
        self.sleep((self.at(seconds) - self.true()) / SECOND)

    def send(self, device: int, number: signal.Signals) -> None:
        if pid := self.pid(device):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def end(self, device: int, number: signal.Signals, patience_s: float) -> bool:
        self.send(device, number)
        return within(patience_s, lambda: self.pid(device) is None)


class Daemons(Site):
    def __init__(self, plan: Plan, folder: Path) -> None:
        self._mine = Mine(folder, plan.size, plan.reach, plan.gateways, plan.anchors,
                          disks_mb=dict.fromkeys(plan.struck_by(["full"]), SMALL_DISK_MB))
        for device in plan.devices:
            heard = [other for other in plan.around(device, plan.reach) if other != device]
            self._mine.settings[device]["radio"]["peers"] = [f"{Mine.address(other)}:{PORT}" for other in heard]
            for other in (other for other in heard if other > device):
                text("roster", "survey", "--mine", self._mine.authority, f"--together=post-{device}",
                     f"--together=post-{other}")
        self._mine.install(*plan.devices)
        for gateway in plan.gateways:
            self.cable = self.cable or f"127.0.2.{gateway + 1}"
            self._mine.settings[gateway]["gateway"] |= {"listen": f"127.0.2.{gateway + 1}", "peers": [self.cable]}
            if plan.relief:
                self._mine.settings[gateway]["gateway"]["keep_days"] = 0
        self._plan = plan
        self._cuts: list[Fault] = []
        self._cutting = threading.Lock()
        self.roster, self.devices = self._mine.roster, self._mine.devices
        self.archives, self.collector = self._mine.archives, self._mine.collector

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            stack.callback(self._mine.stop)
            for anchor in self._plan.anchors:
                stack.enter_context(Bridge(self.devices[anchor]))
            self._mine.start()
            self.zero = self.true()
            yield

    def true(self) -> int:
        return meshtime.from_posix(true_posix_ns())

    def pid(self, device: int) -> int | None:
        daemon = self._mine.running[device]
        return daemon.pid if daemon.poll() is None else None

    def start(self, device: int) -> None:
        self._mine.start(device)

    def exit_code(self, device: int) -> int:
        return self._mine.running[device].returncode

    def _toggle(self, cut: Fault) -> None:
        with self._cutting:
            if self._cuts:
                self._mine.heal()
            self._cuts = list({cut} ^ set(self._cuts))
            for fault in self._cuts:
                self._mine.cut(fault.devices, set(self._plan.devices) - set(fault.devices), fault.kind == "cut")

    @contextlib.contextmanager
    def hindered(self, fault: Fault) -> Iterator[None]:
        if fault.kind == "full":
            fillers = [fill(self.devices[device]) for device in fault.devices]
            yield
            for filler in fillers:
                filler.unlink()
        else:
            self._toggle(fault)
            yield
            self._toggle(fault)


class Sleepers(Site):
    """Batteries on a slow, lossy radio of 16 channels, where a kill also loses all that was not synced."""

    def __init__(self, plan: Plan, folder: Path, speed: float) -> None:
        self._plan, self._folder, self._mine = plan, folder, folder / "mine"
        self.speed = speed
        self.roster = self._mine / "roster"
        self.devices = [self._mine / "devices" / str(device) for device in plan.devices]
        self.archives = {gateway: self._mine / "surface-archive" / str(gateway) for gateway in plan.gateways}
        self.collector = self._mine / "collector.key"

    def _place(self, device: int) -> str:
        main = self._plan.main
        return f"decline@{SPACING_M * device}" if device in main else f"heading@{SPACING_M * (device - main[-1])}"

    def _scenario(self) -> Path:
        plan = self._plan
        (self._folder / "tunnel.csv").write_text(
            f"tunnel,from,to,length_m\ndecline,portal,,{SPACING_M * plan.main[-1]}\n"
            + (f"heading,{self._place(plan.fork)},,{SPACING_M * plan.heading}\n" if plan.heading else ""))
        tables = [f'seed = {plan.seed}\nduration_s = 36000\nsample_s = 30\nlayout = "tunnel.csv"', SLEEPING_WORLD,
                  f"[mine]\nvehicles = {plan.vehicles}"]
        if plan.anchors:
            tables.append(f'[anchor]\nwhere = "portal"\ndevices = {len(plan.anchors)}')
        if plan.gateways:
            tables.append(f"[gateways]\nwhere = {json.dumps([self._place(at) for at in plan.gateways])}\n"
                          "mirrored = true")  # So that each has an archive of its own.
        for fault in plan.faults:
            doings = {"cut": f'"cut"\nwhere = "{self._place(fault.devices[0])}"',
                      "unheard": f'"link"\nloss = 1\ndevices = {list(fault.devices)}',
                      "full": f'"disk_full"\ndevices = {list(fault.devices)}'}
            if fault.kind in doings:
                tables.append(f"[[event]]\nat_s = {fault.at_s}\nfor_s = {fault.for_s}\ndo = {doings[fault.kind]}")
        for liar, lie in plan.liars.items():
            tables.append(f'[[event]]\nat_s = {plan.storm_from_s}\ndo = "lie"\ndevices = [{liar}]\nhow = "{lie.how}"\n'
                          f"offset_us = {lie.offset_us}")
        scenario = self._folder / "tunnel.toml"
        scenario.write_text("\n".join(tables) + "\n")
        return scenario

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        words = [BUILD / "bin/meshtime-lab", "up", self._scenario(), "--dir", self._mine, "--speed", self.speed]
        words += ["--port", PAGE_PORT]
        if self._plan.gateways:
            (self._folder / "hosts").write_text("127.0.0.2\n")
            words += ["--hosts", self._folder / "hosts", "--host", 0]
        with subprocess.Popen([*map(str, words), "--quiet"], stdout=subprocess.DEVNULL) as lab:
            try:
                until(lambda: lab.poll() is not None or all((folder / "socket").exists() for folder in self.devices),
                      "the lab")
                clock = json.loads((self._mine / "clock").read_text())
                self.zero, self._origin = int(clock["start_ns"]), int(clock["origin_ns"])
                if self._plan.relief:
                    self.cable = (self._mine / "gateway-addresses").read_text().split()[1]
                yield
            finally:
                lab.terminate()

    def true(self) -> int:
        return self.zero + int((time.monotonic_ns() - self._origin) * self.speed)

    def pid(self, device: int) -> int | None:
        try:
            return int((self.devices[device] / "pid").read_text())
        except (OSError, ValueError):
            return None

    def start(self, device: int) -> None:
        # The lab gives up waiting sooner than a busy host catches up with a blackout.
        if run(BUILD / "bin/meshtime-lab", "start", self.devices[device]).returncode:
            until(lambda: not run(BUILD / "bin/meshtime", "--device", self.devices[device], "metrics").returncode,
                  f"device {device}")

    def vehicles(self) -> dict[int, int]:
        def nearest(tunnel: int, steps: int) -> int:
            return steps if tunnel == 0 else self._plan.main[-1] + steps if steps else self._plan.fork

        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PAGE_PORT, timeout=60)) as page:
                page.request("GET", "/state")
                frame = json.load(page.getresponse())["frame"] or {}
        except (OSError, http.client.HTTPException):  # A sighting that is missed excuses nothing.
            return {}
        return {vehicle: nearest(tunnel, round(metres / SPACING_M))
                for vehicle, tunnel, metres in frame.get("vehicles", [])}

    def hindered(self, fault: Fault) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()  # The scenario has these.
