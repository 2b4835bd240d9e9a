"""A simulated tunnel with its archive, and the claims about it that must be true whatever happened in it."""

import itertools
import json
from pathlib import Path
from random import Random
from typing import Any

from case import check_bundle, rows_of
from mine import BUILD, FolderTest, run, text

SOURCE = Path(__file__).resolve().parents[2]
START, SECOND = 1_800_000_000 * 10**9, 10**9
ANCHORS = 'anchor = {where = "portal", devices = 3}\n'
ROUND = 20 * SECOND
Row = dict[str, str]
Corner = tuple[float, float]


def said(*words: object) -> Any:
    """Whatever its exit code."""
    return json.loads(run(BUILD / "bin/meshtime", "--json", *words).stdout)


def span(first_s: int, last_s: int) -> tuple[object, ...]:
    return "--from", START + first_s * SECOND, "--to", START + last_s * SECOND


def _clipped(corners: list[Corner], share: float, sign: int, limit: int) -> list[Corner]:
    """The part of a polygon of two knots' leads in which sign times the lead between them is at most the limit."""
    kept = []
    for one, other in zip(corners, corners[1:] + corners[:1]):
        here, there = (sign * (start + share * (end - start)) - limit for start, end in (one, other))
        kept += [one] * (here <= 0)
        if here * there < 0:
            part = here / (here - there)
            kept.append((one[0] + part * (other[0] - one[0]), one[1] + part * (other[1] - one[1])))
    return kept


def fits_one_clock(bounds: list[tuple[int, int, int]]) -> bool:
    """Whether a clock that runs evenly in true time from round to round fits each true time, earliest and latest."""
    ordered, leads = sorted(bounds, key=lambda each: each[1] + each[2]), (-1e10, 1e10)
    base = ordered[0][1] - ordered[0][0]
    last_leg = None
    for leg, rows in itertools.groupby(ordered, lambda each: (each[1] + each[2]) // 2 // ROUND):
        least, most = leads if last_leg == leg - 1 else (-1e10, 1e10)
        corners = [(least, -1e10), (most, -1e10), (most, 1e10), (least, 1e10)]
        for time, earliest, latest in rows:
            # Its place on the leg is known only to its width, over which the lead moves by under a thousandth.
            share, doubt = ((earliest + latest) // 2 - leg * ROUND) / ROUND, (latest - earliest) // 1000
            corners = _clipped(corners, share, 1, latest - time - base + doubt)
            corners = _clipped(corners, share, -1, time + base - earliest + doubt)
        if not corners:
            return False
        leads, last_leg = (min(end for _, end in corners), max(end for _, end in corners)), leg
    return True


class Played(FolderTest):
    home: Path
    archive: Path
    disks: Path
    stamps: dict[str, Row]

    def play(self, scenario: str, devices: int = 10, seed: int = 1, stamps_per_s: int = 1) -> None:
        """Simulates it, and collects every disk that is left."""
        self.home = self.folder / f"{self._testMethodName}-{len(list(self.folder.iterdir()))}"
        self.home.mkdir()
        (self.home / "drive.csv").write_text(f"tunnel,from,to,length_m\ndrive,portal,,{30 * (devices - 1)}\n")
        (self.home / "mine.toml").write_text(f'seed = {seed}\nlayout = "drive.csv"\nsettle_s = 60\nsample_s = 10\n'
                                             f"load = {{stamps_per_s = {stamps_per_s}, zipf = 0}}\n{scenario}")
        done = run(BUILD / "bin/meshtime-lab", "sim", self.home / "mine.toml", "--keep-disks", "--threads", 1,
                   "--quiet", "--out", self.home / "mine")
        assert done.returncode in (0, 1), done.stdout + done.stderr
        self.archive, self.disks = self.home / "archive", self.home / "mine/devices"
        self.stamps = {row["id"]: row for row in rows_of(self.home / "mine/stamps.csv") if row["issued_ns"]}
        text("collect", self.archive, self.disks, "--roster", self.home / "mine/roster", "--jobs", 2)

    def made(self, first_s: float, last_s: float, device: int | None = None) -> list[str]:
        """The ids of the stamps of that span of true time, of which there must be some."""
        ids = [name for name, row in self.stamps.items() if device in (None, int(row["device"]))
               and first_s <= (int(row["true_ns"]) - START) / SECOND <= last_s]
        self.assertTrue(ids, "the scenario made no such stamp")
        return ids

    def timeline(self, archive: Path, *words: object) -> tuple[Any, dict[str, Row]]:
        summary = said("timeline", archive, *words, "--csv", self.home / "rows.csv", "--jobs", 2)
        return summary, {row["id"]: row for row in rows_of(self.home / "rows.csv")}

    def warnings_about(self, stamp: str, *words: object) -> list[Any]:
        missing = self.timeline(self.archive, *words)[0]["missing"]
        return [each for each in missing if each["device"] == int(stamp.split("-")[0])]

    def true_time(self, row: Row) -> int | None:
        """None if nothing is owed for it."""
        stamp = self.stamps.get(row["id"])
        return int(stamp["true_ns"]) if stamp and stamp["faulty"] == "0" and row["in_doubt"] == "0" else None

    def assert_time_is_by_its_clock(self, row: Row, time: int, doubt: Any) -> None:
        at, half_width = int(row["time_ns"]), int(row["half_width_ns"])
        self.assertEqual(bool(row["utc"]), row["clock"] == "UTC", row)
        if row["utc"]:
            self.assertLessEqual(abs(at - time), half_width, row)
        elif row["clock"] != "estimate":
            scale = {"mesh": "", "true": "true_", "group": "group_"}[row["clock"]]
            self.assertTrue(all(abs(at - int(row[f"{scale}{edge}_ns"])) <= half_width
                                for edge in ("earliest", "latest")), row)
            if row["true_earliest_ns"] and row["no_later_than"] == "0":
                self.assertTrue(int(doubt["least_ns"]) <= time - at <= int(doubt["most_ns"]), (doubt, row))

    def assert_claims_are_true(self, archive: Path) -> dict[str, Row]:
        """Every time, bound on true time, gap and order that a timeline gives for stamps of sound devices."""
        summary, listed = self.timeline(archive)
        rows = list(listed.values())
        times = list(map(self.true_time, rows))
        for number, (row, time) in enumerate(zip(rows, times)):
            if time is None:
                continue
            if row["time_ns"]:
                self.assert_time_is_by_its_clock(row, time, summary["utc_doubt"])
            claimed = times[:number]
            for first, _, last in (each.rstrip("?").partition("..") for each in row["unordered_with"].split()):
                claimed[int(first) - 1:int(last or first)] = [None] * (int(last or first) - int(first) + 1)
            self.assertLess(max(filter(None, claimed), default=0), time, row)
            if row["true_earliest_ns"]:
                self.assertTrue(int(row["true_earliest_ns"]) <= time <= int(row["true_latest_ns"]), (time, row))
            for gap in ("gap", "with_trails"):
                if row[f"{gap}_least_ns"] and (above := times[number - 1]):
                    self.assertTrue(int(row[f"{gap}_least_ns"]) <= time - above <= int(row[f"{gap}_most_ns"]), row)
            for column in ("surely_after_row", "after_own_row", "after_all_to_row"):
                self.assertLess(row[column] and times[int(row[column]) - 1] or 0, time, row)
        for name in {row["hindsight"] for row, time in zip(rows, times) if time} - {""}:
            self.assertTrue(fits_one_clock([(time, int(row["hindsight_earliest_ns"]), int(row["hindsight_latest_ns"]))
                                            for row, time in zip(rows, times) if time and row["hindsight"] == name]))
        return listed

    def assert_all_is_true(self) -> dict[str, Row]:
        """Before `reconcile` and after it, and in a bundle, which the second verifier must agree with."""
        self.assert_claims_are_true(self.archive)
        text("reconcile", self.archive, "--jobs", 2)
        listed = self.assert_claims_are_true(self.archive)
        self.assertEqual(self.assert_bundles(), listed)
        return listed

    def assert_bundles(self, *words: object) -> dict[str, Row]:
        bundle = self.home / f"bundle{len(list(self.home.iterdir()))}"
        said("bundle", self.archive, *words, "--out", bundle, "--jobs", 2)
        self.assertRegex(check_bundle(bundle)[1], "^VERIFIED")
        return {row["id"]: row for row in rows_of(bundle / "timeline.csv")}

    def assert_verifiers_agree(self, source: Path, listed: dict[str, Row], random: Random) -> dict[str, Any]:
        """The second with the timeline on every stamp, and with `meshtime verify` on some. Gives its verdicts."""
        done = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier", source,
                   "--roster", self.archive / "roster")
        self.assertIn(done.returncode, (0, 1), done.stderr)
        second = {each["id"]: each for each in map(json.loads, done.stdout.splitlines())}
        self.assertEqual([(row["caution"], second[name]) for name, row in listed.items()
                          if (row["in_doubt"] == "0") != second[name]["verified"]][:2], [])
        for verified in (True, False):
            names = sorted(name for name in listed if second[name]["verified"] == verified)
            for name in random.sample(names, min(3, len(names))):
                first = said("verify", name, "--archive", source)
                self.assertEqual((first["verified"], "error" in first), (verified, "error" in second[name]), first)
        return second

    def assert_not_in_doubt(self, stamps: list[str]) -> None:
        listed = self.timeline(self.archive)[1]
        self.assertEqual({listed[each]["caution"] for each in stamps if listed[each]["in_doubt"] == "1"}, set())
