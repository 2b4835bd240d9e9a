"""Inflicts a plan's faults on a running mine, and photographs its disks."""

import contextlib
import random
import shutil
import signal
import threading
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from clients import command
from plan import BACKUP_AGE_S, LONGEST_STOP_S, LOST_DISKS, OUTAGES, RESTARTS, Fault
from rig import ask, confirmed, text, within
from rows import SURFACE
from seen import Seen, Struck
from sites import Site
from surface import MIRRORS, SHELF

ERA_WITHIN_S = 400  # Longer than any storm keeps a device apart.


def stored(device: Path) -> list[Path]:
    return [*device.glob("store.db*"), *device.glob("newest-row")]


def copy_archive(archive: Path, to: Path) -> None:
    """Begins again if a file vanishes, as it was merged meanwhile."""
    while archive.exists() and not to.exists():
        try:
            shutil.copytree(archive, to)
        except shutil.Error:
            shutil.rmtree(to)


class Weather:
    def __init__(self, site: Site, seen: Seen, folder: Path) -> None:
        self._site, self._seen, self._folder = site, seen, folder
        self._draw = random.Random(seen.plan.seed)
        self._turns = [threading.Lock() for _ in seen.plan.devices]
        self._freezing = threading.Lock()
        self._freezes = [0] * len(seen.plan.devices)
        self.collected = folder / "collected"
        self.photographs: list[tuple[int, Path]] = []
        self.destroyed: list[tuple[int, int, Path]] = []

    def blow(self) -> None:
        """Returns once every fault is over."""
        plan = self._seen.plan
        self._rotate(plan.rotated)
        with ThreadPoolExecutor(len(plan.faults) + 1) as pool:
            jobs = [pool.submit(self._inflict, fault) for fault in plan.faults]
            self._site.sleep_until(self._draw.uniform((plan.storm_from_s + plan.storm_to_s) / 2, plan.storm_to_s))
            self.photograph()
            for job in jobs:
                job.result()

    def photograph(self) -> None:
        """Copies every disk and archive as of one instant. Mirrors run on, so they go in the order that records do."""
        folder = self._folder / f"photograph{len(self.photographs)}"
        with self._site.moving_archives, self._frozen(self._seen.plan.devices):
            self.photographs.append((self._site.true(), folder))
            for device in self._seen.plan.devices:
                self._copy_disk(device, folder / str(device))
            for number, archive in enumerate(sorted(set(self._site.archives.values()))):
                copy_archive(archive, folder / f"archives/gateway{number}")
            for name in (self.collected.name, *MIRRORS):
                copy_archive(self._folder / name, folder / "archives" / name)
            copy_archive(self._folder / SHELF, folder / SHELF)

    def _rotate(self, devices: list[int]) -> None:
        for folder in (self._site.devices[device] for device in devices):
            key = ask("roster", "keygen", "--next", "--device", folder)["key"]
            name = command("--device", folder, "status")["name"]
            text("--device", folder, "roster", "rotate", "--mine", self._site.roster.parent, name, key)
            text("--device", folder, "roster", "install", self._site.roster)

    def _copy_disk(self, device: int, to: Path) -> None:
        to.mkdir(parents=True)
        for file in (*stored(self._site.devices[device]), self._site.devices[device] / "roster"):
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(file, to)

    @contextlib.contextmanager
    def _frozen(self, devices: Collection[int]) -> Iterator[None]:
        def count(step: int) -> None:
            with self._freezing:
                for device in devices:
                    self._freezes[device] += step
                    self._site.send(device, signal.SIGSTOP if self._freezes[device] else signal.SIGCONT)

        count(1)
        since = self._site.true()
        try:
            yield
        finally:
            self._seen.down.append(Struck("pause", devices, since, self._site.true()))
            count(-1)

    def _inflict(self, fault: Fault) -> None:
        site, first = self._site, fault.devices[0]
        if fault.kind.startswith("old_"):
            site.sleep_until(fault.at_s - BACKUP_AGE_S)
            with site.moving_archives, self._frozen(fault.devices):
                if fault.kind == "old_disk":
                    self._copy_disk(first, self._backup(fault))
                else:
                    shutil.copytree(site.archives[first], self._backup(fault))
        site.sleep_until(fault.at_s)
        if fault.kind == "era":
            return self._begin_an_era(first)
        since = site.at(fault.at_s)
        if fault.kind == "free":
            self._free(first)
        else:
            with (self._down(fault) if fault.kind in RESTARTS else
                  self._paused(fault) if fault.kind == "pause" else site.hindered(fault)):
                site.sleep(fault.for_s)
        self._seen.struck.append(Struck(fault.kind, fault.devices, since, site.true()))

    def _begin_an_era(self, first: int) -> None:
        """It restarts each device when it gets there."""
        site, clients = self._site, [meshtime.Client(folder) for folder in self._site.devices]
        last_in_the_old = dict.fromkeys(self._seen.plan.sound, site.true())
        before, said = site.roster.read_bytes(), {}

        def is_signed() -> bool:
            said.update(command("--device", site.devices[first], "roster", "new-era", "--mine", site.roster.parent,
                                "--date", meshtime.format_utc(site.true())))
            return site.roster.read_bytes() != before

        def is_everywhere() -> bool:
            if first in last_in_the_old:
                command("--device", site.devices[first], "roster", "install", site.roster)
            for device, since in list(last_in_the_old.items()):
                last_in_the_old[device] = site.true()
                if clients[device].now().era:
                    self._seen.struck.append(Struck("era", [device], since, site.true()))
                    del last_in_the_old[device]
            return not last_in_the_old

        if not (within(ERA_WITHIN_S / site.speed, is_signed) and within(ERA_WITHIN_S / site.speed, is_everywhere)):
            self._seen.mishaps.append(f"the new era never reached {list(last_in_the_old)}: {said}")

    def _backup(self, fault: Fault) -> Path:
        return self._folder / f"{fault.kind}{fault.devices[0]}"

    @contextlib.contextmanager
    def _in_turn(self, fault: Fault) -> Iterator[None]:
        """A clean stop takes as long as its hand-over, so the next outage of its device may have to wait."""
        with contextlib.ExitStack() as turns:
            for device in sorted(fault.devices):
                turns.enter_context(self._turns[device])
            yield

    @contextlib.contextmanager
    def _paused(self, fault: Fault) -> Iterator[None]:
        with self._in_turn(fault), self._frozen(fault.devices):
            yield

    @contextlib.contextmanager
    def _down(self, fault: Fault) -> Iterator[None]:
        site = self._site

        def end(device: int) -> None:
            if site.pid(device) is None:
                self._seen.mishaps.append(f"device {device} had ended by itself before {fault}")
            if fault.kind == "stop" and not site.end(device, signal.SIGTERM, LONGEST_STOP_S + 5):
                self._seen.mishaps.append(f"device {device} did not stop in {fault}")
            elif fault.kind == "stop" and site.exit_code(device):
                self._seen.mishaps.append(f"device {device} exited with {site.exit_code(device)} in {fault}")
            site.end(device, signal.SIGKILL, 60)

        with self._in_turn(fault), ThreadPoolExecutor(len(fault.devices)) as pool:
            list(pool.map(end, fault.devices))
            since = site.true()
            with site.moving_archives:
                self._spoil(fault)
            yield
            self._seen.down.append(Struck(fault.kind, fault.devices, since, site.true()))
            list(pool.map(site.start, fault.devices))

    def _spoil(self, fault: Fault) -> None:
        disk = self._site.devices[fault.devices[0]]
        as_it_was = self._folder / f"destroyed{len(self.destroyed)}"
        if fault.kind in LOST_DISKS:
            self._copy_disk(fault.devices[0], as_it_was)
            self.destroyed.append((self._site.true(), fault.devices[0], as_it_was))
        if fault.kind in ("wipe", "old_disk"):
            for file in stored(disk):
                file.unlink()
            for file in stored(self._backup(fault)):
                shutil.copy(file, disk)
        elif fault.kind == "bad_bit":
            file = max(stored(disk), key=lambda file: file.stat().st_size)
            content = bytearray(file.read_bytes())
            content[self._draw.choice([at for at, byte in enumerate(content) if byte])] ^= 1 << self._draw.randrange(8)
            file.write_bytes(content)
        elif fault.kind == "old_archive":
            archive = self._site.archives[fault.devices[0]]
            archive.rename(as_it_was)
            self.destroyed.append((self._site.true(), SURFACE, as_it_was))
            self._backup(fault).rename(archive)

    def _free(self, device: int) -> None:
        with self._site.moving_archives:
            since = self._site.true()
            said = command("collect", confirmed(self.collected), self._site.devices[device], "--key",
                           self._site.collector,
                           "--free", timeout_s=20)
        site = self._site
        hindered = any((device in fault.devices or fault.kind == "era") and fault.kind in OUTAGES
                       and site.at(fault.at_s) < site.true()
                       and since < site.at(fault.span()[1] + LONGEST_STOP_S) for fault in self._seen.plan.faults)
        if said["exit_code"] and not hindered:
            self._seen.mishaps.append(f"`collect --free` of device {device} said {said}")
