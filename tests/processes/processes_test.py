"""Drives `meshtime-lab run`, `up`, `start` and `merge` as a user would. The argument is the folder of programs."""

import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

BIN = Path(sys.argv.pop(1))
DEVICES = 13
PATIENCE_S = 120
SECOND = 10**9
LAYOUT = "tunnel,from,to,length_m\nmain,portal,,360\n"
EVERY_EVENT = """
event = [
  {at_s = 60, do = "anchor_lie", devices = [1], offset_us = 5000, for_s = 10},
  {at_s = 70, do = "anchor_down", for_s = 5},
  {at_s = 80, do = "kill", devices = [3], for_s = 5, disk = "old", disk_age_s = 20, rtc_step_s = -600},
  {at_s = 80, do = "kill", devices = [12], for_s = 5, disk = "empty"},
  {at_s = 90, do = "heat", ppb_s = 4, for_s = 20},
  {at_s = 90, do = "shock", share = 0.5, ppm = 1},
  {at_s = 100, do = "pause", devices = [5], for_s = 10},
  {at_s = 100, do = "disk_full", devices = [9], for_s = 10},
  {at_s = 102, do = "burst", devices = [5, 9], stamps_each = 3, within_s = 1},
  {at_s = 115, do = "traffic", background_load = 0.5, for_s = 5},
  {at_s = 115, do = "link", devices = [2], duplicate = 0.5, reorder = 0.5, for_s = 5},
  {at_s = 125, do = "kill", most_relied_on = 1, for_s = 5},
  {at_s = 135, do = "clock_fault", devices = [10], step_us = 10000, rate_ppm = 200, for_s = 20},
  {at_s = 160, do = "cut", where = "main@195", for_s = 10},
  {at_s = 175, do = "kill", devices = [7]},
]
[anchor]
where = "portal"
"""


def until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)


def alive(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    except OSError:
        return False


def finish(program: str, *words: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([BIN / program, *map(str, words)], capture_output=True, text=True, timeout=PATIENCE_S,
                          check=False)


def now(device: Path) -> dict[str, Any]:
    """Empty if the device gives no time."""
    done = finish("meshtime", "--device", device, "now", "--json")
    return dict(json.loads(done.stdout)) if done.returncode == 0 else {}


class Report:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.figures = json.loads((folder / "report.json").read_text())

    def rows(self, table: str, device: int | None = None, start: float = 0, end: float = 1e6) -> list[dict[str, str]]:
        with open(self.folder / f"{table}.csv", newline="") as file:
            rows = list(csv.DictReader(file))
        origin = int(self.figures["start_ns"])
        return [row for row in rows if (device is None or int(row["device"]) == device)
                and start <= (int(row.get("true_ns", origin)) - origin) / SECOND < end]


class Labs(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="meshtime-"))
        self.addCleanup(shutil.rmtree, self.folder)
        (self.folder / "row.csv").write_text(LAYOUT)

    def scenario(self, duration_s: int, more: str = "") -> Path:
        file = self.folder / "row.toml"
        file.write_text(f'layout = "row.csv"\nduration_s = {duration_s}\nsettle_s = 50\n'
                        f"load.stamps_per_s = 2\n{more}")
        return file

    def hosts(self, count: int) -> Path:
        # Addresses of this process's own, so that two test runs can share a machine.
        network = f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}"
        file = self.folder / "hosts"
        file.write_text("".join(f"{network}.{host + 1}\n" for host in range(count)))
        return file

    def launch(self, *words: object) -> "subprocess.Popen[bytes]":
        lab = subprocess.Popen([BIN / "meshtime-lab", *map(str, words), "--quiet"], stdout=subprocess.DEVNULL)
        self.addCleanup(lab.wait)
        self.addCleanup(lab.kill)
        return lab

    def expect(self, code: int, *words: object, saying: str = "") -> None:
        done = finish("meshtime-lab", *words)
        self.assertEqual(done.returncode, code, done.stdout + done.stderr)
        self.assertIn(saying, done.stderr)


class LabTest(Labs):
    def test_every_event_takes_effect(self) -> None:
        out = self.folder / "out"
        self.expect(0, "run", self.scenario(190, EVERY_EVENT), "--out", out, "--speed", 20)
        report = Report(out)
        self.assertEqual(report.figures["violations"], 0)
        self.assertTrue(any(row["anchored"] == "1" for row in report.rows("answers")))
        self.assertEqual(report.rows("answers", 3, 80, 85), [])
        # The device that is killed at 125 s may be either of these.
        self.assertEqual(len({row["boot"] for row in report.rows("answers", 3, 0, 125) if row["time_ns"]}), 2)
        self.assertEqual(len({row["boot"] for row in report.rows("answers", 5, 0, 125) if row["time_ns"]}), 1)
        self.assertTrue(any(row["time_ns"] for row in report.rows("answers", 5, 110, 125)))
        self.assertEqual({row["component"] for row in report.rows("answers", None, 160, 170)}, {"0", "1"})
        self.assertEqual({row["kind"] for row in report.rows("faults")}, {"anchor_lie", "clock_fault"})
        self.assertIn("10", {row["accused"] for row in report.rows("flags")})
        self.assertFalse((out / "devices/7").exists())

        thaw = int(report.figures["start_ns"]) + 110 * SECOND
        paused, full = (report.rows("stamps", device, 102, 103) for device in (5, 9))
        self.assertGreaterEqual(min(len(paused), len(full)), 3)
        self.assertTrue(all(int(row["issued_ns"]) >= thaw for row in paused))
        self.assertFalse(any(row["issued_ns"] and int(row["issued_ns"]) < thaw for row in full))
        copied = [row for row in report.rows("stamps") if row["copies"] == "3"]
        self.assertIn("7", {row["device"] for row in copied})
        self.assertEqual({row["recovered"] for row in copied}, {"1"})

    def test_a_starved_host_is_neither_paused_nor_parted(self) -> None:
        shares = [self.folder / f"share{host}" for host in range(2)]
        words = ["run", self.scenario(200), "--speed", 10, "--hosts", self.hosts(2)]
        labs = [self.launch(*words, "--out", shares[host], "--host", host) for host in range(2)]
        until(lambda: now(shares[1] / "devices/12"), "a time")
        core = {max(os.sched_getaffinity(0))}
        # The least of shares, beside so many, is a turn in several seconds.
        for thread in (int(each.name) for each in Path(f"/proc/{labs[1].pid}/task").iterdir()):
            os.sched_setaffinity(thread, core)
            os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
        hogs = [subprocess.Popen(["sh", "-c", "read _; while :; do :; done"], stdin=subprocess.PIPE)
                for _ in range(200)]
        try:
            for hog in hogs:
                os.sched_setaffinity(hog.pid, core)
                assert hog.stdin
                hog.stdin.close()
            time.sleep(8)
        finally:
            for hog in hogs:
                hog.kill()
            for hog in hogs:
                hog.wait()
        self.assertEqual([lab.wait(PATIENCE_S) for lab in labs], [0, 0])
        out = self.folder / "out"
        self.expect(0, "merge", *shares, "--out", out)
        self.assertEqual(json.loads((out / "run.json").read_text())["events"], [])
        self.assertRegex((out / "run.json").read_text(), r"host 1 was too busy to keep in touch for ([3-9]|\d\d+) s")
        rounds = sorted(int(row["round"]) for row in Report(out).rows("answers", 12))
        self.assertEqual(rounds, list(range(rounds[0], rounds[-1] + 1)), "a round that was not asked has no answer")

    def test_batteries_gateways_and_a_new_era(self) -> None:
        out = self.folder / "out"
        more = """
gateways.where = ["portal", "main@240"]
power = {}
event = [{at_s = 60, do = "new_era", devices = [3]}, {at_s = 100, do = "gateway_down", for_s = 20}]
"""
        # A sleeper listens for calls for 250 us at a time. Any faster, a busy host's own delays exceed that.
        self.expect(0, "run", self.scenario(260, more), "--out", out, "--speed", 3)
        report = Report(out)
        self.assertEqual({int(row["device"]) for row in report.rows("power")}, set(range(13)) - {0, 8})
        self.assertGreater(report.figures["current_p50_ma"], 0.1)
        self.assertTrue(0 < report.figures["limit_p99_us"] < 200)
        for device in range(13):
            self.assertEqual(len({row["boot"] for row in report.rows("answers", device) if row["boot"]}), 2)
        mended = int(report.figures["start_ns"]) + 120 * SECOND
        held_up = [row for row in report.rows("stamps", None, 101, 120) if row["issued_ns"]]
        self.assertGreater(len(held_up), 20)
        self.assertTrue(all(int(row["archived_ns"] or 0) >= mended for row in held_up))

    def test_keys_change_and_devices_stop_in_turn_on_two_hosts(self) -> None:
        more = """
event = [
  {at_s = 55, do = "rotate", devices = [2, 9], for_s = 10},
  {at_s = 60, do = "revoke", devices = [12]},
  {at_s = 80, do = "stop", devices = [2, 9, 10], apart_s = 3, for_s = 2},
]
"""
        words = ("run", self.scenario(360, more), "--hosts", self.hosts(2), "--speed", 20)
        labs = [self.launch(*words, "--host", host, "--out", self.folder / str(host)) for host in range(2)]
        self.assertEqual([lab.wait(PATIENCE_S) for lab in labs], [0, 0])
        out = self.folder / "out"
        self.expect(0, "merge", self.folder / "0", self.folder / "1", "--out", out)
        report = Report(out)
        outages = [event for event in json.loads((out / "run.json").read_text())["events"] if event["action"] == "stop"]
        self.assertEqual([event["devices"] for event in outages], [[2], [9], [10]])
        for last, following in zip(outages, outages[1:]):
            self.assertGreaterEqual(following["from_ns"], last["to_ns"] + 3 * SECOND)
        for device in (2, 9):
            self.assertEqual(len({row["boot"] for row in report.rows("answers", device) if row["time_ns"]}), 2)
        self.assertTrue(any(row["recovered"] == "1" for row in report.rows("stamps", 2, 200)))
        refused = report.rows("stamps", 12, 80)
        self.assertTrue(refused and not any(row["issued_ns"] for row in refused))

    def test_up_serves_clients_goes_on_later_and_leaves_no_process(self) -> None:
        mine = self.folder / "mine"
        words = ("up", self.scenario(60), "--dir", mine, "--speed", 20)
        device = mine / "devices/4"

        def pids() -> list[int]:
            return [int(file.read_text()) for file in mine.glob("devices/*/pid")]

        lab = self.launch(*words)
        until(lambda: now(device), "the time")
        self.expect(2, *words, saying="another lab")
        clock = json.loads((mine / "clock").read_text())
        elapsed = (time.monotonic_ns() - int(clock["origin_ns"])) * clock["speed"]
        first = now(device)
        # With no anchor, mesh time is as near to true time as the calendars are.
        self.assertGreater(int(first["time_ns"]), int(clock["start_ns"]) + elapsed - SECOND)
        self.assertGreater(elapsed, 0)
        pid = int((device / "pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        frozen = finish("meshtime", "--device", device, "now", "--json")
        self.assertEqual((frozen.returncode, json.loads(frozen.stdout)["status"]), (1, "unsynchronized"))
        os.kill(pid, signal.SIGKILL)
        until(lambda: not (device / "pid").exists(), "the lab to notice")
        self.expect(0, "start", device)
        until(lambda: now(device), "the time after a start")
        second = now(device)
        self.assertNotEqual(second["boot"], first["boot"])
        before = pids()
        self.assertEqual(len(before), DEVICES)
        lab.terminate()
        self.assertEqual(lab.wait(PATIENCE_S), 0)
        self.assertFalse(any(map(alive, before)) or pids())
        self.expect(2, "start", device, saying="no lab")
        self.expect(2, *words, "--seed", 9, saying="another scenario")

        lab = self.launch(*words)
        until(lambda: now(device), "the time in a mine that goes on")
        self.assertGreater(int(now(device)["time_ns"]), int(second["time_ns"]))
        before = pids()
        os.kill(before[0], signal.SIGSTOP)
        lab.kill()
        until(lambda: not any(map(alive, before)), "the devices to die with their lab")
        self.expect(0, "merge", mine, "--out", self.folder / "report")

    def test_three_hosts_make_one_report_though_one_loses_power(self) -> None:
        hosts = self.hosts(3)
        scenario = self.scenario(260, 'event = [{at_s = 120, do = "kill", most_relied_on = 3, for_s = 5}]')
        shares = [self.folder / f"share{host}" for host in range(3)]

        def launch(host: int) -> "subprocess.Popen[bytes]":
            return self.launch("run", scenario, "--out", shares[host], "--speed", 15, "--hosts", hosts, "--host", host,
                               "--placement", "spread")

        labs = [launch(host) for host in range(3)]
        until(lambda: now(shares[0] / "devices/0"), "the time")
        labs[0].kill()
        labs[0].wait()
        labs[0] = launch(0)
        self.assertEqual([lab.wait(PATIENCE_S) for lab in labs], [0, 0, 0])

        out = self.folder / "out"
        self.expect(2, "merge", *shares[:2], "--out", out, saying="host 2")
        for share in shares:
            shutil.rmtree(share / "devices")
        self.expect(0, "merge", *shares, "--out", out)
        report = Report(out)
        self.assertIn("host 0 started 2 times", report.figures["notes"])
        self.assertEqual(report.figures["deadlines_checked"], 0)
        self.assertEqual(len({row["device"] for row in report.rows("answers", None, 120, 125)}), DEVICES - 3)
        self.assertEqual(len({row["device"] for row in report.rows("answers", None, 130) if row["time_ns"]}), DEVICES)
        self.assertEqual({row["recovered"] for row in report.rows("stamps") if row["issued_ns"]}, {"1"})

    def test_a_record_is_lost_only_if_the_disks_that_had_it_were_read(self) -> None:
        mine, out = self.folder / "mine", self.folder / "out"
        lab = self.launch("run", self.scenario(3000), "--out", mine, "--speed", 20)
        until(lambda: now(mine / "devices/0"), "the time")
        lab.terminate()
        self.assertEqual(lab.wait(PATIENCE_S), 1)

        def recovered(code: int) -> set[str]:
            self.expect(code, "merge", mine, "--out", out)
            self.expect(code, "check", out)
            return {row["recovered"] for row in Report(out).rows("stamps") if row["issued_ns"]}

        self.assertEqual(recovered(0), {"1"})
        stores = list(mine.glob("devices/*/store.db*"))
        for store in stores:
            store.write_bytes(b"")
        self.assertIn("0", recovered(1))
        for store in stores:
            store.unlink()
        self.assertEqual(recovered(1), {""})
        shutil.rmtree(mine / "devices")
        self.assertEqual(recovered(1), {""})
        self.assertEqual(Report(out).figures["stamps_not_recovered"], 0)
        self.assertIn("NOT CHECKED", finish("meshtime-lab", "merge", mine, "--out", out).stdout)

    def test_a_host_that_waited_in_vain_can_try_again_but_not_with_another_seed(self) -> None:
        words = ("run", self.scenario(60), "--hosts", self.hosts(2))
        first = (*words, "--out", self.folder / "first", "--host", 0)
        self.expect(2, *first, "--wait-s", 1, saying="still no start with: 127.")
        second = self.launch(*words, "--out", self.folder / "second", "--host", 1, "--seed", 2)
        self.expect(2, *first, saying="another scenario, seed")
        self.assertEqual(second.wait(PATIENCE_S), 2)

    def test_bad_usage_harms_nothing(self) -> None:
        scenario = self.scenario(60)
        (self.folder / "roster").write_text("somebody's own")
        self.expect(2, "run", scenario, "--out", self.folder, saying="did not make")
        self.assertEqual((self.folder / "roster").read_text(), "somebody's own")
        self.expect(2, "run", scenario, "--out", self.folder / "out", "--speed", "nan", saying="--speed")
        self.expect(2, "merge", self.folder, "--out", self.folder / "out", saying="no logbook")
        self.expect(2, "device", self.folder, saying="only the lab")


if __name__ == "__main__":
    unittest.main()
