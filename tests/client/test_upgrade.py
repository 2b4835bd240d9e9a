"""A running mine of version 0.1.0 moves to this one, and so do the programs that use it."""

import os
import subprocess
import sys
import time
import unittest
from pathlib import Path

from feeds import Bridge
from meshtime import Client, Event, verify
from mine import BUILD, SOURCE, FolderTest, HostMine, must, run, status, text, until, warned

RELEASED = Path(os.environ.get("MESHTIME_RELEASED", BUILD / "released"))
TAI_AHEAD_S = 37
# It stays running, with the old library loaded, until it is told that the upgrade is over.
OLD_PROGRAM = """import meshtime, select, sys
devices = [meshtime.Client(folder) for folder in sys.argv[1:]]
latest = [0] * len(devices)
def check():
    for place, device in enumerate(devices):
        time = device.now().time_ns or latest[place]
        assert time >= latest[place], f"time ran backward on device {place}"
        latest[place] = time
check()
print("watching", flush=True)
while not select.select([sys.stdin], [], [], 0.005)[0]:
    check()
try:
    stamp = devices[0].stamp(meshtime.Event.of(b"old program"))
except Exception as refusal:
    assert not any(device.now().interval for device in devices), "a page that has been replaced gives a time"
    sys.exit(print(refusal))
assert all(device.wait(20_000, 200) for device in devices)
check()
assert devices[0].get(stamp.id).record == stamp.record
print(stamp.record.hex())"""


class UpgradeTest(FolderTest):
    def setUp(self) -> None:
        done = subprocess.run([SOURCE / "tests/client/build-released", RELEASED], check=False)
        if done.returncode == 77:
            raise unittest.SkipTest("this checkout's history does not reach version 0.1.0")
        done.check_returncode()

    def test_a_mine_with_no_anchor(self) -> None:
        self.upgrade(self.own_mine(5, build=RELEASED / "build"))

    def test_a_mine_with_anchors(self) -> None:
        mine = self.own_mine(5, anchors=3, build=RELEASED / "build")
        for device in mine.devices[:3]:
            mine.add_config(device, self.enterContext(Bridge(device)).config)
        self.upgrade(mine, anchored=True)

    def upgrade(self, mine: HostMine, anchored: bool = False) -> None:
        """Follows the manual, and checks that no record is lost, and that time neither runs backward nor leaps."""
        mine.settle()
        old = {"PYTHONPATH": str(RELEASED / "python"), "MESHTIME_LIBRARY": str(RELEASED / "build/lib/libmeshtime.so")}
        old_program = self.enterContext(subprocess.Popen([sys.executable, "-c", OLD_PROGRAM, *mine.devices], env=old,
                                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.addCleanup(old_program.kill)
        assert old_program.stdout is not None
        self.assertEqual(old_program.stdout.readline(), "watching\n")
        event = self.write("event")
        records: dict[str, tuple[Path, bytes]] = {}

        def stamp(build: Path, device: Path) -> None:
            record = device.with_suffix(f".{len(records)}.record")
            must(build / "bin/meshtime", "--device", device, "stamp", event, "--out", record)
            records[verify(record.read_bytes(), mine.roster)["id"]] = device, record.read_bytes()

        for device in mine.devices:
            stamp(RELEASED / "build", device)
        mine.build = BUILD
        for device in mine.devices:
            stamp(RELEASED / "build", device)
            mine.stop(device)
            mine.start(device)
            if device == mine.devices[0]:
                until(lambda: warned(device, "another version"), "the old neighbours to be reported")
        until(lambda: all("new-era" in (status(device)["advice"] or "") for device in mine.devices), "the advice")
        self.assertNotIn("feed", status(mine.devices[0])["advice"])
        text("roster", "new-era", "--mine", mine.roster.parent, "--device", mine.devices[0])
        mine.settle()
        self.assertEqual({status(device)["era"] for device in mine.devices}, {1})
        before, given, after = time.time(), int(status(mine.devices[0])["time_ns"]) / 1e9 - TAI_AHEAD_S, time.time()
        self.assertTrue(before - 1 < given < after + 1, f"mesh time is {given - after:.0f} s ahead of the host's")
        if anchored:
            until(lambda: all(status(device)["anchored"] for device in mine.devices), "the anchors to be admitted")
        text("roster", "calendar", "battery", "--mine", mine.roster.parent)
        text("roster", "install", mine.roster, "--device", mine.devices[0])

        for stamp_id, (device, record) in records.items():
            self.assertEqual(Client(device).get(stamp_id).record, record)
        for device in mine.devices:
            self.assertEqual(Client(device).stamp(Event.of(b"upgraded")).copies, 3)
            self.assertEqual(status(device)["flagged"], [])
        last_words = old_program.communicate("over\n")[0]
        self.assertEqual(old_program.returncode, 0)
        self.assertIn("version 2 of the local protocol", last_words)
        # The same program works once it is restarted, and so loads the new library.
        last_words = must("env", f"PYTHONPATH={old['PYTHONPATH']}", sys.executable, "-c", OLD_PROGRAM,
                          *mine.devices).split()[-1]
        self.assertTrue(verify(bytes.fromhex(last_words), mine.roster, b"old program")["verified"])

        must("c++", "-std=c++17", "-I", RELEASED / "include", RELEASED / "examples/triggers.cpp",
             RELEASED / "build/lib/libmeshtime.so", "-o", self.folder / "triggers")
        done = run("env", f"LD_LIBRARY_PATH={BUILD}/lib", self.folder / "triggers", mine.devices[0])
        self.assertIn("surely came first", done.stdout)
        self.check_archive(mine)

    def check_archive(self, mine: HostMine) -> None:
        for device in mine.devices:
            mine.stop(device)
        archive = mine.roster.parent / "archive"
        text("collect", archive, *mine.devices, "--roster", mine.roster)
        text("audit", archive)
