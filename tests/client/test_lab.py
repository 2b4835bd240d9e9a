"""Clients of the lab's devices, whose oscillators only their daemons can read."""

import os
import signal
import subprocess
from pathlib import Path

from meshtime import Client, Event, Refused, Status
from mine import BUILD, PATIENCE_S, FolderTest, ask, run, text, until

SCENARIO = """layout = "drift.csv"
duration_s = 100000
[anchor]
where = "portal"
"""


class LabTest(FolderTest):
    def up(self, events: str = "") -> list[Path]:
        """Starts 21 devices in a row, and does not wait for them."""
        self.write("drift.csv", "tunnel,from,to,length_m\ndrift,portal,,600\n")
        self.mine = self.folder / self._testMethodName
        lab = subprocess.Popen([BUILD / "bin/meshtime-lab", "up", self.write("drift.toml", SCENARIO + events),
                                "--dir", self.mine, "--speed", "20", "--quiet"], stdout=subprocess.DEVNULL)
        self.addCleanup(lab.wait)
        self.addCleanup(lab.terminate)
        return [self.mine / "devices" / str(number) for number in range(21)]

    def test_the_main_job_then_a_pause_and_a_kill(self) -> None:
        device = self.up()[-1]
        self.assertTrue(ask("wait", "--device", device, "--timeout-s", PATIENCE_S)["go"])
        client = Client(device)
        until(lambda: client.now().anchored, "an anchor")
        self.assertIsNotNone(client.now().true_interval)
        event, record = self.write("fall"), self.folder / "record"
        stamp = ask("--device", device, "stamp", event, "--out", record)
        text("verify", record, "--roster", self.mine / "roster", "--event", event)

        pid = int((device / "pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        until(lambda: "paused" in client.now().reason, "a refusal")
        os.kill(pid, signal.SIGCONT)
        before = client.wait(timeout_s=PATIENCE_S)
        assert before is not None

        os.kill(pid, signal.SIGKILL)
        until(lambda: client.now().status == Status.UNSYNCHRONIZED, "a refusal")
        until(lambda: run(BUILD / "bin/meshtime-lab", "start", device).returncode == 0, "a restart")
        after = client.wait(timeout_s=PATIENCE_S)
        assert after is not None
        self.assertTrue(after.surely_after(before))
        self.assertEqual(client.get(stamp["id"]).record, record.read_bytes())

    def test_the_small_side_of_a_split_is_a_go_only_for_its_group(self) -> None:
        devices = self.up('[[event]]\nat_s = 100\ndo = "cut"\nwhere = "drift@440"\n')
        near, far = Client(devices[0]), Client(devices[-1])
        self.assertIsNotNone(far.wait(1e6, PATIENCE_S))
        until(lambda: far.now().moment.counter_ns > 200e9, "the lease to run out")
        self.assertIn("NO GO: holdover", text("wait", "--device", devices[-1], "--timeout-s", 0, code=1))
        self.assertRegex(text("wait", "--group", "--device", devices[-1], "--timeout-s", PATIENCE_S), "^GO.* group")
        groups = [answer.group_interval for answer in (near.wait(group=True), far.wait(group=True)) if answer]
        self.assertEqual(len({each.group for each in groups if each}), 2)

    def test_a_liar_and_a_full_disk_are_shown(self) -> None:
        device = self.up('[[event]]\nat_s = 80\ndo = "lie"\nhow = "offset"\noffset_us = 5000\ndevices = [12]\n'
                         '[[event]]\nat_s = 80\ndo = "disk_full"\ndevices = [11]\n')[11]
        client = Client(device)
        self.assertIsNotNone(client.wait(timeout_s=PATIENCE_S))
        until(lambda: "\nx " in text("neighbours", "--device", device), "the liar to be flagged")
        flag = ask("neighbours", "--device", device)["flags"][0]
        self.assertTrue(flag["verdict"].startswith("bad_") and flag["statement"])
        self.assertRaises(Refused, client.stamp, Event.of(b"no room"))
        self.assertRegex(run(BUILD / "bin/meshtime", "status", "--device", device).stdout, "stamps are refused")
        self.assertIn("meshtime_disk_failing 1", text("metrics", "--device", device))
