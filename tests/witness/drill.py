#!/usr/bin/env python3
"""Runs a small mine of processes under load through every kind of fault, and prints the witness's report."""
import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path

from host import Host
from rows import SECOND

HERE = Path(__file__).parent
BIN = Path(os.environ.get("MESHTIME_BUILD", HERE.parents[1] / "build")) / "bin"
SPACING_M = 30
TAI_LESS_UTC_S = 37
BURST_EVERY_S = 4
LIES = ("offset", "two_faced", "tight")
STORM_S = (30, 500)
FIELD = """
[radio]
bit_rate = 250_000
max_frame_bytes = 116
overhead_bytes = 17
timestamps = "mac"
loss = 0.10
"""


@contextmanager
def running(*words: object) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def run(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True, stdout=subprocess.DEVNULL)


class Drill:
    """The devices stand in a row. The seed draws the world, the kind of lie, and whom each fault strikes."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.folder
        self.mine = self.folder / "mine"
        self.scenario = self.folder / "drill.toml"
        self.devices = list(range(options.devices))
        self.draw = random.Random(options.seed)
        self.events: list[str] = []
        self.scripted: list[tuple[str, list[int], float, float]] = []

    def script(self, kind: str, devices: list[int], since_s: float, until_s: float) -> None:
        """Adds a fault that only the lab can inflict."""
        chosen = f"\ndevices = {devices}"
        what = {"lie": f'"lie"\nhow = "{self.draw.choice(LIES)}"\noffset_us = 20000{chosen}',
                "full": f'"disk_full"{chosen}', "cut_one_way": f'"link"\nloss = 1{chosen}',
                "cut": f'"cut"\nwhere = "decline@{SPACING_M * devices[0]}"'}[kind]
        self.events.append(f"[[event]]\nat_s = {since_s}\nfor_s = {until_s - since_s}\ndo = {what}")
        if kind == "cut_one_way":  # Nobody hears these, so each is a side of its own.
            self.scripted += [(kind, [device], since_s, until_s) for device in devices]
        elif kind != "lie":  # The judge reads lies from the lab.
            self.scripted.append((kind, devices, since_s, until_s))

    def write_scenario(self) -> None:
        options, length_m = self.options, SPACING_M * self.devices[-1]
        (self.folder / "drill.csv").write_text(f"tunnel,from,to,length_m\ndecline,portal,,{length_m}\n")
        tables = [f'seed = {options.seed}\nduration_s = 3600\nlayout = "drill.csv"',
                  f'[oscillator]\ncalendar = "{options.calendar}"',
                  '[anchor]\nwhere = "portal"\ndevices = 3' if not options.no_feeds else "",
                  f'[gateways]\nwhere = ["portal", "decline@{length_m}"]' if not options.no_gateways else "",
                  FIELD if options.field else "", "[power]" if options.batteries else ""]
        self.scenario.write_text("\n".join(tables + self.events) + "\n")

    def now_s(self) -> float:
        return (self.host.true() - self.host.zero) / SECOND

    def wait_s(self, true_s: float) -> None:
        time.sleep(max(true_s, 0) / self.host.speed)

    def note(self, kind: str, devices: list[int], since_s: float, until_s: float) -> None:
        zero = time.time() - self.now_s() / self.host.speed
        with open(self.folder / "faults", "a") as faults:
            print(json.dumps({"kind": kind, "devices": devices, "from_s": zero + since_s / self.host.speed,
                              "to_s": zero + until_s / self.host.speed}), file=faults)

    @contextmanager
    def struck(self, kind: str, devices: list[int], for_s: float) -> Iterator[None]:
        """Strikes in the middle of a burst, so that some device is writing. The body runs while the devices are out."""
        self.wait_s(BURST_EVERY_S - (self.now_s() - 0.5) % BURST_EVERY_S)
        since_s = self.now_s() - 0.1
        pids = [int((self.host.folder(device) / "pid").read_text()) for device in devices]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        self.wait_s(for_s)
        yield
        if kind == "pause":
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        else:
            with ThreadPoolExecutor(len(devices)) as pool:
                list(pool.map(lambda device: run(BIN / "meshtime-lab", "start", self.host.folder(device)), devices))
        self.note(kind, devices, since_s, self.now_s())

    def strike(self, kind: str, devices: list[int], for_s: float) -> None:
        with self.struck(kind, devices, for_s):
            pass

    def lose_disk(self, kind: str, device: int, replacement: list[Path]) -> None:
        with self.struck(kind, [device], 2):
            for file in self.host.folder(device).glob("store.db*"):
                file.unlink()
            for file in replacement:
                shutil.copy(file, self.host.folder(device))

    def new_era(self, alive: Iterable[int] = ()) -> None:
        """Takes a census unless the live devices are named."""
        since_s = self.now_s()
        date = datetime.fromtimestamp(self.host.true() // SECOND - TAI_LESS_UTC_S, timezone.utc).isoformat()
        run(BIN / "meshtime", "--device", self.host.folder(self.draw.choice(self.devices)), "roster", "new-era",
            "--mine", self.mine, "--date", date, *(word for device in alive for word in ("--alive", f"lab-{device}")))
        self.note("era", self.devices, since_s, self.now_s())

    def copy_disk(self, device: int, others: list[int]) -> list[Path]:
        """Keeps a copy of the device's disk, made during a power cut that also takes the others."""
        with self.struck("power", sorted({device, *others}), 2):
            return [Path(shutil.copy(file, self.folder)) for file in self.host.folder(device).glob("store.db*")]

    def mend(self) -> None:
        if self.options.no_feeds and self.options.calendar != "battery":  # Only a new era cures such a blackout.
            self.wait_s(130)
            self.new_era()
            self.wait_s(135)
        else:
            self.wait_s(255)

    def in_turn(self) -> Iterator[None]:
        """Each kind of fault, with calm after it. Like `storm`, it yields once, for the mine to be started."""
        draw = self.draw
        liar, full, unheard, emptied, aged = draw.sample(self.devices[3:-1], 5)
        beyond_cut = self.devices[draw.randrange(6, len(self.devices) - 5):]
        self.script("lie", [liar], 45, 75)
        self.script("full", [full], 50, 80)
        self.script("cut_one_way", [unheard], 56, 90)
        self.script("full", self.devices, 200, 208)  # From the start of a burst, whose first stamps are left in doubt.
        self.script("cut", beyond_cut, 375, 525)
        yield
        self.wait_s(30 - self.now_s())  # By now every device has had a burst.
        old = self.copy_disk(aged, draw.sample(self.devices, 2))
        self.lose_disk("empty", emptied, [])
        self.strike("pause", draw.sample(self.devices, 2), 5)
        self.strike("power", draw.sample(self.devices, 3), 2)
        self.wait_s(95 - self.now_s())  # The emptied device is synchronized again, so another disk may go.
        self.lose_disk("old", aged, old)
        self.wait_s(230 - self.now_s())
        self.new_era()
        self.wait_s(370 - self.now_s())
        self.strike("power", [beyond_cut[3]], 150)
        self.wait_s(draw.uniform(5, 20))
        self.strike("blackout", self.devices, 5)

    def storm(self) -> Iterator[None]:
        """Faults drawn at random, on top of one another. One disk is lost, and one device lies."""
        draw = self.draw
        self.script("lie", [draw.choice(self.devices[3:])], 20, 20 + draw.randrange(20, 300))
        for kind in ("cut", "full", "cut_one_way"):
            since_s = STORM_S[0] + draw.randrange(60)
            while (until_s := since_s + draw.randrange(5, 100)) < STORM_S[1]:
                self.script(kind, self.devices[draw.randrange(5, len(self.devices) - 4):] if kind == "cut" else
                            draw.sample(self.devices, draw.choice((1, 2, 6))), since_s, until_s)
                since_s = until_s + draw.randrange(10, 150)
        yield
        self.wait_s(STORM_S[0] - self.now_s())
        unlucky = draw.choice(self.devices)
        old = self.copy_disk(unlucky, [])
        kinds = ["power"] * 10 + ["pause"] * 5 + ["blackout"] * 2 + ["era", draw.choice(("old", "empty"))]
        for kind in draw.sample(kinds, len(kinds)):
            if kind == "era":
                self.new_era(alive=self.devices)
            elif kind in ("old", "empty"):
                self.lose_disk(kind, unlucky, old if kind == "old" else [])
            else:
                count = len(self.devices) if kind == "blackout" else draw.choice((1, 2, 4, len(self.devices) // 2))
                self.strike(kind, draw.sample(self.devices, count), draw.choice((0.1, 2, 10, 40)))
            self.wait_s(draw.expovariate(1 / 10))
        self.wait_s(STORM_S[1] - self.now_s())

    def witness(self, command: str) -> list[object]:
        return [sys.executable, "-B", HERE / "witness.py", command, self.mine, "--record", self.folder / "record",
                "--meshtime", BIN / "meshtime"]

    def play(self) -> int:
        self.folder.mkdir(parents=True)
        plan = self.storm() if self.options.storm else self.in_turn()
        next(plan)
        self.write_scenario()
        with running(BIN / "meshtime-lab", "up", self.scenario, "--dir", self.mine, "--speed", self.options.speed,
                     "--quiet"):
            run(BIN / "meshtime", "--device", self.mine / "devices" / str(self.devices[-1]), "wait", "--group",
                "--within-us", 20000, "--timeout-s", 60)
            self.host = Host("local", self.mine, BIN / "meshtime", self.folder / "record")
            with running(*self.witness("record"), "--answers-per-s", 2, "--district", 1,
                         "--stamps-per-s", self.options.stamps_per_s,
                         "--burst-every-s", self.options.burst_every_s, "--longest-delay-s", 20,
                         "--watch-every-s", 8) as recorder:
                for fault in self.scripted:
                    self.note(*fault)
                next(plan, None)
                self.mend()
            if recorder.returncode:
                raise OSError("the recorder failed")
            run(*self.witness("audit"))
        run(*self.witness("collect"))
        # The lab's own verdict is not wanted, as it does not know of every fault.
        subprocess.run([BIN / "meshtime-lab", "merge", self.mine, "--out", self.folder / "lab"],
                       stdout=subprocess.DEVNULL)
        return subprocess.run([sys.executable, "-B", HERE / "witness.py", "check", self.host.record,
                               "--faults", self.folder / "faults", "--lab", self.folder / "lab",
                               "--timeline", self.folder / "timeline.csv"]).returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the mine and the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--devices", type=int, default=17, choices=range(12, 101), metavar="12..100")
    parser.add_argument("--speed", type=float, default=5)
    parser.add_argument("--stamps-per-s", type=float, default=0.1, help="for each device, outside bursts")
    parser.add_argument("--burst-every-s", type=int, default=BURST_EVERY_S)
    parser.add_argument("--calendar", choices=("battery", "saved", "none"), default="battery")
    parser.add_argument("--storm", action="store_true", help="faults come at random and overlap")
    parser.add_argument("--no-feeds", action="store_true")
    parser.add_argument("--no-gateways", action="store_true")
    parser.add_argument("--field", action="store_true", help="a radio of 250 kbit/s with frames of 116 bytes")
    parser.add_argument("--batteries", action="store_true", help="devices sleep")
    return Drill(parser.parse_args()).play()


if __name__ == "__main__":
    sys.exit(main())
