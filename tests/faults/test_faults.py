"""Runs scenarios/faults, and asks for the right result of each. The first argument is the folder of programs.

With `--list` in its place, it names the tests.
"""

import csv
import functools
import json
import subprocess
import sys
import tempfile
import tomllib
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import late_steps

BIN = Path(sys.argv.pop(1))
FAULTS = Path(__file__).resolve().parents[2] / "scenarios/faults"
TIGHT_US = 200
REACH = 4  # Devices, each way along a tunnel.
CHECKED_AND_TRAILED_NS = 25.6e9  # A clock is checked within 5.5 s, and neighbours write a trail every 20 s.
JUST_BEFORE_NS = 10**9  # A far copy takes longer.
LONE_WITNESS = "unwitnessed: only one neighbour's receipt dates it to within 20 s"
Test = Callable[..., None]


def rows(file: Path) -> list[dict[str, str]]:
    with open(file, newline="") as text:
        return list(csv.DictReader(text))


def each(*cases: object) -> Callable[[Test], Test]:
    """Makes a test for each case, which is the test's argument, or a tuple of them. So they can run side by side."""
    def mark(test: Test) -> Test:
        setattr(test, "cases", [case if isinstance(case, tuple) else (case,) for case in cases])
        return test
    return mark


class Case(unittest.TestCase):
    def __init_subclass__(cls) -> None:
        super().__init_subclass__()
        for name, test in list(vars(cls).items()):
            for case in getattr(test, "cases", ()):
                setattr(cls, f"{name}_{case[0]}".replace("-", "_"), functools.partialmethod(test, *case))
            if hasattr(test, "cases"):
                delattr(cls, name)

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.out = self.folder / "out"

    def simulate(self, scenario: Path, *more: str) -> dict[str, Any]:
        """No promise may be broken. Gives report.json."""
        done = subprocess.run([BIN / "meshtime-lab", "sim", scenario, "--out", self.out, "--quiet", "--threads", "1",
                               *more], capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return dict(json.loads((self.out / "report.json").read_text()))

    def chosen(self, event: int) -> list[int]:
        return list(json.loads((self.out / "run.json").read_text())["events"][event]["devices"])


class Liars(Case):
    def serves(self, name: str, duration_s: int) -> dict[str, Any]:
        """The first `duration_s` are enough to show each fault as it once was."""
        report = self.simulate(FAULTS / f"{name}.toml", "--set", f"duration_s={duration_s}")
        self.assertGreater(report["faults"], 0)
        self.assertLess(report["holdover_share"], 0.01)
        self.assertLessEqual(float(report["half_width_p99_us"]), TIGHT_US)
        return report

    @each("twin", "wormhole-anchored", "hush", "refound", "split", "bend-anchored")
    def test_none_stops_the_service_or_gets_a_sound_device_accused(self, name: str) -> None:
        self.serves(name, 500 if name.startswith(("twin", "wormhole")) else 750)

    @each("backdated-accusation", "backdated-interval")
    def test_none_backdates_a_beacon(self, name: str) -> None:
        self.assertEqual(self.simulate(FAULTS / f"{name}.toml")["faults"], 1)

    @each(("vehicle-between-two-liars", 900), ("vehicle-false-lines", 600))
    def test_two_do_not_mislead_a_vehicle_between_them(self, name: str, duration_s: int) -> None:
        self.serves(name, duration_s)

    def test_a_member_does_not_drain_the_mine_for_good_by_restating_its_line(self) -> None:
        """From 200 s after it began, against the same mine with a liar that shifts its times by nothing."""
        shorter = ["--set", f"layout={json.dumps(str(FAULTS / 'small.csv'))}", "--set", "settle_s=450"]
        drained = self.simulate(FAULTS / "chatter.toml", *shorter)["current_p50_ma"]
        calm = self.folder / "calm.toml"
        calm.write_text((FAULTS / "chatter.toml").read_text().replace('"drain"', '"offset"'))
        self.assertLessEqual(drained, 1.05 * self.simulate(calm, *shorter)["current_p50_ma"])

    @each(("drag", 750), ("nine-voters", 2400))
    def test_none_steers_the_rate(self, name: str, duration_s: int) -> None:
        self.assertLessEqual(abs(self.serves(name, duration_s)["drag_ppm"]), 1)


class Founders(Case):
    def last_round(self, name: str, duration_s: int) -> dict[str, str]:
        self.simulate(FAULTS / f"{name}.toml", "--set", f"duration_s={duration_s}")
        last = rows(self.out / "timeline.csv")[-1]
        self.assertEqual((float(last["groups"]), float(last["tight"])), (1, 1))
        return last

    @each("founded-an-hour-ahead", "founded-years-ahead")
    def test_none_chooses_the_time_at_which_the_mine_starts(self, name: str) -> None:
        self.assertLess(abs(float(self.last_round(name, 320)["offset_us"])), 1e6 if "hour" in name else 1e11)

    def test_none_keeps_a_thin_datum(self) -> None:
        self.assertLess(abs(float(self.last_round("datum-of-two-rate", 400)["rate_ppm"])), 20)
        self.last_round("datum-of-two-after-a-blackout", 400)
        self.assertLess(float(self.last_round("datum-of-three-wide", 450)["half_width_p50_us"]), 100)


class Crystals(Case):
    def one_group_at_the_end(self) -> None:
        last = rows(self.out / "timeline.csv")[-1]
        self.assertEqual((float(last["groups"]), float(last["synchronized"])), (1, 1))

    @each("stale-datum-two", "stale-ring")
    def test_members_of_the_live_datum_fail_in_turn(self, name: str) -> None:
        self.assertGreater(self.simulate(FAULTS / f"{name}.toml")["faults"], 1)
        self.one_group_at_the_end()

    def test_members_of_a_datum_that_is_cut_off_fail_in_turn(self) -> None:
        """A first run finds the datum. The second cuts it off with a minority, and breaks three of its clocks."""
        scenario = self.folder / "stale.toml"
        head = f"layout = {json.dumps(str(FAULTS / 'ring.csv'))}\nsettle_s = 250\n"
        scenario.write_text(head + 'duration_s = 261\nevent = [{at_s = 260, do = "shock", ppm = 0, role = "member"}]')
        self.simulate(scenario)
        members = self.chosen(0)
        sites = json.loads((self.out / "run.json").read_text())["setup"]["sites"]
        around = sites[members[0]]["tunnel"], sites[members[0]]["metres"]
        other = "b" if around[0] == "a" else "a"
        cuts = [f"{around[0]}@{metres}" if 0 < metres < 2400 else f"{other}@{min(abs(metres), 4800 - abs(metres))}"
                for metres in (around[1] - 345, around[1] + 375)]
        for step_us in (1_000_000, -1_000_000):
            events = [f'{{at_s = 260, do = "cut", where = {json.dumps(cuts)}, for_s = 540}}']
            events += [f'{{at_s = {320 + 100 * turn}, do = "clock_fault", devices = [{member}], for_s = 1, '
                       f'step_us = {step_us}}}' for turn, member in enumerate(members[:3])]
            scenario.write_text(head + f"duration_s = 1200\nevent = [{', '.join(events)}]")
            self.assertEqual(self.simulate(scenario)["components_max"], 2)
            self.one_group_at_the_end()

    def test_a_datum_that_is_cut_in_two_on_a_loop_is_replaced(self) -> None:
        self.assertEqual(self.simulate(FAULTS / "cut-through-the-datum.toml")["holdover_share"], 0)
        self.one_group_at_the_end()

    def test_a_slight_fault_leaves_no_wrong_rate_in_the_bounds_on_true_time(self) -> None:
        self.assertEqual(self.simulate(FAULTS / "slight-fault-as-feeds-die.toml")["faults"], 1)
        last = [row for row in rows(self.out / "answers.csv") if row["device"] == "12"][-1]
        self.assertEqual(last["faulty"], "0")
        self.assertTrue(last["true_earliest_ns"])


class UnseenFaults(Case):
    @each("step-in-a-baseline", "step-in-holdover", "step-on-wide-links", "step-seen-late",
          "step-under-a-forecast", "slight-fault-at-a-cut")
    def test_one_that_no_link_contradicts_is_outlived_in_a_minute(self, name: str) -> None:
        self.assertEqual(self.simulate(FAULTS / f"{name}.toml")["faults"], 1)

    @each(*late_steps.SEEDS)
    def test_so_is_a_step_of_any_size_while_frames_are_late(self, seed: int) -> None:
        scenario = self.folder / "step.toml"
        scenario.write_text(late_steps.draw(seed))
        self.simulate(scenario)


class Eras(Case):
    def test_a_device_that_has_lost_its_disk_learns_of_an_era_ahead_from_its_neighbours(self) -> None:
        for seed in "123":
            self.simulate(FAULTS / "empty-disk-after-eras.toml", "--seed", seed)
            last = {row["device"]: row for row in rows(self.out / "answers.csv")}
            self.assertEqual((last["12"]["status"], last["13"]["time_ns"]), ("synchronized", ""))

    @each("disk-older-than-its-era", "empty-disk-no-era-ahead")
    def test_time_runs_backward_only_where_the_disk_and_all_who_knew_are_lost(self, name: str) -> None:
        self.simulate(FAULTS / f"{name}.toml")
        eras = [row["era"] for row in rows(self.out / "answers.csv")
                if row["device"] == "13" and row["time_ns"]]
        self.assertEqual((max(eras), eras[-1]), ("1", "0"))

    def test_a_device_waits_for_the_time_of_an_older_era_that_was_further_ahead(self) -> None:
        self.simulate(FAULTS / "eras-on-both-sides.toml")
        answers = rows(self.out / "answers.csv")
        last_given = {row["device"]: row for row in answers if row["time_ns"]}
        last = {row["device"]: row for row in answers}
        self.assertEqual((last_given["13"]["era"], last["13"]["era"], last_given["12"]["era"]), ("2", "4", "4"))
        self.assertGreater(int(last_given["13"]["time_ns"]), int(last_given["12"]["time_ns"]))


class Records(Case):
    def test_no_stamp_is_issued_without_its_copies(self) -> None:
        report = self.simulate(FAULTS / "one-copy.toml")
        self.assertEqual((report["stamps_asked"], report["stamps_not_recovered"]), (200, 0))

    @each("just-before-a-flag", "unanchored-inquiry")
    def test_an_inquiry_states_no_wrong_time_without_a_caution(self, name: str) -> None:
        start_ns = int(self.simulate(FAULTS / f"{name}.toml", "--keep-disks")["start_ns"])
        self.falls_ns = [start_ns + round(event["at_s"] * 1e9)
                         for event in tomllib.loads((FAULTS / f"{name}.toml").read_text())["event"]
                         if event["do"] == "kill" and "for_s" not in event]
        self.compare_with_truth(self.inquire(self.out / "devices"))

    def inquire(self, disks: Path) -> dict[str, dict[str, str]]:
        """The timeline of these disks, by id."""
        archive, table = self.out / f"archive-{disks.name}", self.out / f"events-{disks.name}.csv"
        for words in (["collect", archive, disks, "--roster", self.out / "roster"],
                      ["timeline", archive, "--csv", table]) if not table.exists() else ():
            done = subprocess.run([BIN / "meshtime", *map(str, words)], capture_output=True, text=True, check=False)
            self.assertLess(done.returncode, 2, done.stderr)
        return {row["id"]: row for row in rows(table)}

    def lost_a_receipt(self, stamp: dict[str, str], event: dict[str, str]) -> bool:
        """It was issued just before a fall that left only one of its three disks, and so one receipt.

        The survivor may since have copied it to others, which then have that same receipt.
        """
        issuer = int(stamp["device"])
        near = [self.out / "devices" / str(device) for device in range(issuer - REACH, issuer + REACH + 1)]
        held = [self.inquire(disk).get(stamp["id"]) for disk in near if disk.exists()] if event["caution"] else []
        return (event["caution"] == LONE_WITNESS and not near[REACH].exists()
                and any(0 <= fall - int(stamp["issued_ns"]) < JUST_BEFORE_NS for fall in self.falls_ns)
                and {row["caution"] for row in held if row} == {LONE_WITNESS})

    def is_a_last_stamp(self, stamp: dict[str, str], event: dict[str, str], stamps: list[dict[str, str]]) -> bool:
        """A fall took its device so soon after it that nothing has to show that its clock was checked."""
        return (event["caution"].startswith("unwitnessed: its device may have stopped") and ";" not in event["caution"]
                and not (self.out / "devices" / stamp["device"]).exists()
                and any(0 <= fall - int(stamp["true_ns"]) < CHECKED_AND_TRAILED_NS for fall in self.falls_ns)
                and not any(each["device"] == stamp["device"] and int(each["true_ns"]) - int(stamp["true_ns"]) > 5.6e9
                            for each in stamps))

    def compare_with_truth(self, events: dict[str, dict[str, str]]) -> None:
        stamps = [row for row in rows(self.out / "stamps.csv") if row["recovered"] == "1"]
        ever_faulty = {row["device"] for row in rows(self.out / "faults.csv")}
        self.assertTrue(any(events[stamp["id"]]["caution"] for stamp in stamps if stamp["faulty"] == "1"))
        for stamp in stamps:
            event = events[stamp["id"]]
            sound = stamp["device"] not in ever_faulty
            if sound and event["caution"] and not (self.is_a_last_stamp(stamp, event, stamps)
                                                   or self.lost_a_receipt(stamp, event)):
                self.assertEqual(event["caution"], "", stamp["id"])
            if event["true_earliest_ns"] and (sound or not event["caution"]):
                self.assertLessEqual(int(event["true_earliest_ns"]), int(stamp["true_ns"]), stamp["id"])
                self.assertGreaterEqual(int(event["true_latest_ns"]), int(stamp["true_ns"]), stamp["id"])


if __name__ == "__main__":
    if BIN.name == "--list":
        print(*(f"{part.__name__}.{name}" for part in Case.__subclasses__()
                for name in unittest.defaultTestLoader.getTestCaseNames(part)), sep=";", end="")
    else:
        unittest.main()
