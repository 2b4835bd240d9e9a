"""The whole check on one machine: a small mine under load, whose processes are killed, paused and emptied."""
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from host import Host

HERE = Path(__file__).parent
BIN = Path(os.environ.get("MESHTIME_BUILD", HERE.parents[1] / "build")) / "bin"
SCENARIO = HERE / "drill.toml"
SPEED = 5
DEVICES = 17
BURST_EVERY_S = 4


@contextmanager
def running(*words: object) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def wait_s(true_s: float) -> None:
    time.sleep(true_s / SPEED)


class Drill(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        mine = self.folder / "mine"
        self.enterContext(running(BIN / "meshtime-lab", "up", SCENARIO, "--dir", mine, "--speed", SPEED, "--quiet"))
        subprocess.run([BIN / "meshtime", "--device", mine / "devices" / str(DEVICES - 1), "wait", "--timeout-s", "60"],
                       check=True, stdout=subprocess.DEVNULL)
        self.host = Host("local", mine, BIN / "meshtime", self.folder / "record")

    def witness(self, command: str) -> list[str]:
        return [sys.executable, "-B", str(HERE / "witness.py"), command, str(self.host.mine),
                "--record", str(self.host.record), "--meshtime", str(BIN / "meshtime")]

    def strike(self, kind: str, devices: list[int], for_s: float) -> None:
        """Strikes in the middle of a burst, so that some device is writing."""
        wait_s(BURST_EVERY_S + 0.5 - (self.host.true() - self.host.zero) / 1e9 % BURST_EVERY_S)
        began = time.time()
        pids = [int((self.host.folder(device) / "pid").read_text()) for device in devices]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        wait_s(for_s)
        for device, pid in zip(devices, pids):
            for file in self.host.folder(device).glob("store.db*") if kind == "empty" else []:
                file.unlink()
            if kind == "pause":
                os.kill(pid, signal.SIGCONT)
            else:
                subprocess.run([BIN / "meshtime-lab", "start", self.host.folder(device)], check=True,
                               stdout=subprocess.DEVNULL)
        with open(self.folder / "faults", "a") as faults:
            print(json.dumps({"kind": kind, "devices": devices, "from_s": began, "to_s": time.time()}), file=faults)

    def test_no_promise_is_broken(self) -> None:
        with running(*self.witness("record"), "--answers-per-s", 2, "--stamps-per-s", 0.1, "--district", 1,
                     "--burst-every-s", BURST_EVERY_S, "--longest-delay-s", 20, "--watch-every-s", 8) as recorder:
            wait_s(12)
            self.strike("power", [0, 8, 15], 2)
            self.strike("pause", [3, 10], 5)
            self.strike("power", [1, 9, 16], 2)
            self.strike("empty", [5], 2)  # By now every device has had a burst.
            wait_s(126)
        self.assertEqual(recorder.returncode, 0)
        subprocess.run(self.witness("audit"), check=True)
        checked = subprocess.run([sys.executable, "-B", HERE / "witness.py", "check", self.host.record,
                                  "--faults", self.folder / "faults", "--scenario", SCENARIO], stdout=subprocess.PIPE)
        print(checked.stdout.decode())
        report = json.loads(checked.stdout)
        self.assertEqual((report["broken"], checked.returncode), ({}, 0))
        self.assertEqual(report["boots"], DEVICES + 7)
        for count in ("anchored", "stamps_repeated", "records_verified", "records_of_emptied_disks"):
            self.assertGreater(report[count], 0, count)
        self.assertGreater(report["calm_half_width_us"]["count"], 0)
