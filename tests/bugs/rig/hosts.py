"""What these cases share: mines of any shape, modelled virtual machines, calendar chips and power cuts."""

import contextlib
import json
import os
import signal
import struct
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

import meshtime
from feeds import true_posix_ns
from rig import BUILD, Mine, NtpServer, must, rows, run, status, text, until
from rig.daemons import PORT

COMMAND = BUILD / "bin/meshtime"
CONTROL = os.environ.get("CONTROL") == "1"
CABLE = "127.0.2.1"
# So that a busy host's wide bounds are no finding, and no reason for a no-go.
WIDE = ("--within-us", 1_000_000)
_BEGAN = time.monotonic()


def say(*words: object) -> None:
    print(f"{time.monotonic() - _BEGAN:6.1f}", *words, flush=True)


def command(*words: object) -> "subprocess.CompletedProcess[str]":
    return run(COMMAND, *words)


def true_ns() -> int:
    """The feeds' time, as TAI."""
    return meshtime.from_posix(true_posix_ns())


def timeline(archive: Path) -> list[dict[str, str]]:
    table = archive.with_name(f"timeline-{uuid.uuid4()}.csv")
    command("timeline", archive, "--csv", table)
    return rows(table) if table.exists() else []


def events(archive: Path, *options: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in command("events", archive, *options).stdout.splitlines()]


class Site(Mine):
    """A straight tunnel, or the `adjacent` pairs of another shape. A vehicle stands beside the device given for it."""

    def __init__(self, folder: Path, size: int, reach: int = 3, *, adjacent: Collection[tuple[int, int]] = (),
                 vehicles: dict[int, int] | None = None, **rest: Any) -> None:
        os.environ["XDG_CACHE_HOME"] = str(folder / "cache")
        self.vehicles, self.reach = vehicles or {}, reach
        self.surveyed = False
        self.fixed = [number for number in range(size) if number not in self.vehicles]
        self.adjacent = list(adjacent or zip(self.fixed, self.fixed[1:]))
        super().__init__(folder, size, reach, **rest)
        for number in range(size):
            near = self.within({self.vehicles.get(number, number)}, reach)
            heard = [other for other in range(size) if other != number and self.vehicles.get(other, other) in near]
            self.settings[number]["radio"]["peers"] = [f"{self.address(other)}:{PORT}" for other in heard]

    def _enrol(self, device: Path, name: str, role: str) -> None:
        super()._enrol(device, name, "vehicle" if name in {f"post-{number}" for number in self.vehicles} else role)

    def within(self, start: set[int], steps: int) -> set[int]:
        for _ in range(steps):
            start = start.union(*(pair for pair in self.adjacent if start & set(pair)))
        return start

    def owed_a_time(self) -> list[int]:
        """A vehicle has none without a survey."""
        return [number for number in self.running if self.surveyed or number not in self.vehicles]

    def survey(self) -> None:
        """Signs and installs the true links."""
        self.surveyed = True
        for middle in map(set, self.adjacent) if self.reach % 2 else ({number} for number in self.fixed):
            text("roster", "survey", "--mine", self.authority,
                 *(f"--together=post-{number}" for number in self.within(middle, self.reach // 2)))
        self.install(*range(len(self.devices)))

    def at(self, number: int, *words: object) -> "subprocess.CompletedProcess[str]":
        return command("--device", self.devices[number], *words)

    def json(self, number: int, *words: object) -> Any:
        return json.loads(self.at(number, "--json", *words).stdout)

    def view(self, gateway: int, *words: object) -> Any:
        time.sleep(1)  # Questions are rationed.
        return self.json(gateway, "mine", *WIDE, *words)

    def records(self, number: int) -> Any:
        return status(self.devices[number])["records"]

    def clear(self, number: int, stamp: meshtime.Stamp) -> Any:
        return self.json(number, "get", stamp.id, "--out", self.folder / f"{stamp.id}.record")["clear"]

    def holders(self, stamp: meshtime.Stamp, but: int | None = None) -> list[int]:
        """The running devices that return its record. To ask its issuer makes that check the far holder."""
        found = []
        for number in sorted(set(self.running) - {but}):
            with contextlib.suppress(meshtime.Error):
                found += [number] * (self.client(number).get(stamp.id).record == stamp.record)
        return found

    def feed(self, number: int, server: NtpServer) -> None:
        self.settings[number]["anchor"] = {"ntp": server.endpoint, "error_us": 50, "source": server.source}

    def await_anchor(self) -> None:
        self.settle()
        until(lambda: all(self.client(number).now().anchored for number in self.running), "an anchored mine")

    def cut_power(self, how: signal.Signals = signal.SIGKILL) -> None:
        """Every host will have rebooted, in this mount namespace only."""
        self.stop(how=how)
        self.forget_readings()
        name = self.folder / f"boot-{uuid.uuid4()}"
        name.write_text(f"{uuid.uuid4()}\n")
        must("mount", "--bind", name, "/proc/sys/kernel/random/boot_id")


class Guests(Site):
    """Each device, with the commands that `at` runs on it, has the clocks of `guest.c`."""

    def __init__(self, folder: Path, size: int, reach: int = 3, **rest: Any) -> None:
        super().__init__(folder, size, reach, **rest)
        must("cc", "-O2", "-shared", "-fPIC", "-o", folder / "guest.so", Path(__file__).with_name("guest.c"))
        for number in range(size):
            (folder / f"clocks{number}").write_bytes(bytes(24))

    def set_clocks(self, number: int, paused_at: int = 0, lost: int = 0, ahead: int = 0) -> None:
        with (self.folder / f"clocks{number}").open("r+b", buffering=0) as file:
            file.write(struct.pack("qqq", paused_at, lost, ahead))

    def _inside(self, number: int) -> tuple[str, ...]:
        return "env", f"LD_PRELOAD={self.folder / 'guest.so'}", f"GUEST={self.folder / f'clocks{number}'}"

    def launch(self, number: int, *prefix: object) -> Any:
        return super().launch(number, *self._inside(number), *prefix)

    def at(self, number: int, *words: object) -> "subprocess.CompletedProcess[str]":
        return run(*self._inside(number), COMMAND, "--device", self.devices[number], *words)

    @contextlib.contextmanager
    def frozen(self, numbers: Collection[int], clocks_too: bool = True, apart_s: float = 0.002,
               dates_put_right: bool = False) -> Iterator[None]:
        """Once for each guest. A hypervisor stops one after another, so no two pauses are equal.

        Links show that. With `apart_s=0` only chips or feeds can show a pause of all.
        """
        with contextlib.ExitStack() as stack:
            began = {}
            for number in numbers:
                stack.enter_context(self.paused(number))
                began[number] = time.time_ns()
                time.sleep(apart_s)
            yield
            ended = time.time_ns()
            for number, since in began.items() if clocks_too else ():
                since = since if apart_s else max(began.values())
                self.set_clocks(number, since, ended - since, (ended - since) * dates_put_right)

    def timed_stamp(self, number: int, label: str) -> Any:
        """What `stamp` says, and the true time `asked` and `answered`."""
        asked = true_ns()
        said = self.json(number, "stamp", self.roster, "--label", label, "--out", self.folder / f"{label}.record")
        assert "id" in said, said
        return said | {"asked": asked, "answered": true_ns()}


def misses_by(stamp: Any, scale: str = "") -> float:
    """The seconds between a timed stamp's interval and true time."""
    if stamp[f"{scale}earliest_ns"] is None:
        return 0
    return max(stamp["asked"] - int(stamp[f"{scale}latest_ns"]),
               int(stamp[f"{scale}earliest_ns"]) - stamp["answered"], 0) / 1e9


def half_width_us(answer: Any) -> int:
    return (int(answer["latest_ns"]) - int(answer["earliest_ns"])) // 2000


def fit_chip(read: Callable[[], float]) -> None:
    """As tests/bugs/host/_chip.py."""
    chip = Path("/sys/class/rtc/rtc0")
    must("mount", "-t", "tmpfs", "tmpfs", "/sys/class")
    chip.mkdir(parents=True)

    def tick() -> None:
        while True:
            (chip / "next").write_text(f"{int(read())}\n")
            (chip / "next").replace(chip / "since_epoch")
            time.sleep(min(1.0001 - read() % 1, 0.1))

    threading.Thread(target=tick, daemon=True).start()
