"""The whole check on one machine. Each count shows that a check had something to judge."""
import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

DEVICES = 17
RESTARTING = ("power", "empty", "old", "era", "blackout")


class Drill(unittest.TestCase):
    def test_no_promise_is_broken(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            played = subprocess.run([sys.executable, "-B", Path(__file__).with_name("drill.py"), Path(folder, "drill"),
                                     "--devices", str(DEVICES)], stdout=subprocess.PIPE)
            faults = [json.loads(line) for line in Path(folder, "drill", "faults").read_text().splitlines()]
        restarts = sum(len(fault["devices"]) for fault in faults if fault["kind"] in RESTARTING)
        print(played.stdout.decode())
        report = json.loads(played.stdout)
        self.assertEqual((report["broken"], played.returncode), ({}, 0))
        self.assertEqual((report["boots"], report["eras"]), (DEVICES + restarts, 2))
        for count in ("anchored", "exact_answers", "stamps_repeated", "records_verified", "records_of_lost_disks",
                      "copies_fetched", "events_collected", "events_at_surface", "assurances",
                      "stamps_in_doubt", "views_with_silent_devices"):
            self.assertGreater(report[count], 0, count)
        for widths in ("calm_half_width_us", "calm_group_half_width_us", "split_group_half_width_us"):
            self.assertGreater(report[widths]["count"], 0, widths)
