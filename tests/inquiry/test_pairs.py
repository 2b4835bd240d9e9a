"""Gaps between nearby devices' stamps, by their trails, against the true times."""

import math
import os
import sys

import meshtime
from case import check_bundle, rows_of, write_rows
from mine import BUILD, SOURCE, run, text
from played import ANCHORS, Played, said, span

SLEEPERS = """oscillator = {shock_ppm = 5}
power = {}
radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", channels = 16}
"""


def blast(at_s: float, stamps: int = 6) -> str:
    return f'{{at_s = {at_s}, do = "burst", stamps_each = {stamps}, within_s = 0.1}}'


class Pairs(Played):
    def half_widths(self, at_s: float, devices: list[int]) -> list[float]:
        """In microseconds, from the first device's stamp to each other's. Every gap holds the true one."""
        first, *others = (self.made(at_s, at_s + 0.1, device)[0] for device in devices)
        widths = []
        for second in others:
            found = meshtime.compare(first, second, archive=self.archive)
            least, most = found.with_trails_least_ns, found.with_trails_most_ns
            assert least is not None and most is not None and found.with_trails_rests_on, found
            gap = int(self.stamps[second]["true_ns"]) - int(self.stamps[first]["true_ns"])
            assert found.gap_least_ns is not None and found.gap_most_ns is not None, found
            self.assertTrue(found.gap_least_ns <= least <= gap <= most <= found.gap_most_ns, (gap, found))
            self.assertEqual((found.without_trails_least_ns, found.without_trails_most_ns),
                             (found.gap_least_ns, found.gap_most_ns))
            self.assertTrue(found.hops and "links between" in found.with_trails_rests_on, found)
            self.assertEqual(meshtime.compare(second, first, archive=self.archive).with_trails_most_ns, -least)
            widths.append((most - least) / 2000)
        return widths

    def assert_within(self, widths: list[float], limits: list[float]) -> None:
        self.assertTrue(all(width <= limit for width, limit in zip(widths, limits, strict=True)), (widths, limits))

    def test_a_blast_beside_a_liar_and_the_minute_after_a_collapse(self) -> None:
        self.play(f"""duration_s = 290\n{ANCHORS}{SLEEPERS}event = [
            {{at_s = 100, do = "lie", how = "two_faced", devices = [22], offset_us = 3, for_s = 150}},
            {blast(130, 1)}, {{at_s = 190, do = "shock", ppm = 5}}, {blast(190)},
            {{at_s = 200, do = "cut", where = "drive@315"}}, {blast(210, 1)}]""", devices=40, stamps_per_s=0)
        at_1_3_5_hops = [14, 18, 26, 34]
        self.assert_within(self.half_widths(130, at_1_3_5_hops), [50, 85, 115])
        self.assert_within(self.half_widths(190, at_1_3_5_hops), [20, 30, 45])
        self.assert_within(self.half_widths(210, at_1_3_5_hops), [25, 45, 65])
        self.assert_within(self.half_widths(210, [0, 4, 9]), [20, 30])
        whole = self.assert_claims_are_true(self.archive)
        bundled = self.assert_bundles(*span(189, 191))
        gaps = [[[row[f"{gap}_{edge}_ns"] for gap in ("gap", "with_trails") for edge in ("least", "most")]
                 for row in map(rows.__getitem__, list(bundled)[1:])] for rows in (whole, bundled)]
        self.assertEqual(gaps[0], gaps[1], "an excerpt proves as much as its archive")

        bundle = next(self.home.glob("bundle*"))
        rows = rows_of(bundle / "timeline.csv")
        linked = next(row for row in rows if row["with_trails_most_ns"])
        linked["with_trails_most_ns"] = str(int(linked["with_trails_most_ns"]) - 1)
        write_rows(bundle / "timeline.csv", rows)
        self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED.*with_trails_most_ns")

    def test_a_buried_sensor_and_a_crystal_that_breaks_after_its_stamp(self) -> None:
        self.play(f"""duration_s = 240\n{ANCHORS}{SLEEPERS}event = [{blast(150.3)},
            {{at_s = 151, do = "clock_fault", devices = [18], step_us = 60, rate_ppm = 0, for_s = 1}},
            {{at_s = 157, do = "kill", devices = [6]}}]""", devices=22, stamps_per_s=0)
        self.assert_within(self.half_widths(150.3, [6, 2, 10]), [20, 20])
        self.assert_claims_are_true(self.archive)
        self.assert_bundles()

    def test_trails_outlast_a_power_cut(self) -> None:
        self.play(f"""duration_s = 200\n{ANCHORS}{SLEEPERS}event = [{blast(99.5, 1)}, {blast(119.5, 1)},
            {blast(139.5, 1)}, {{at_s = 145, do = "kill", for_s = 5}}]""", stamps_per_s=0)
        for at_s in (99.5, 119.5, 139.5):
            self.assert_within(self.half_widths(at_s, [2, 6]), [25])
            self.assertEqual(said("trace", self.made(at_s, at_s + 1, 9)[0], "--archive", self.archive)["verdict"],
                             "traced")

    def test_the_last_calm_trails_narrow_a_gap_across_a_cut_at_any_distance(self) -> None:
        self.play(f"""duration_s = 215\nmine = {{range_m = 65}}\nradio = {{timestamps = "mac", bad_link_share = 0}}
            oscillator = {{shock_ppm = 5}}\n{ANCHORS}event = [{{at_s = 100, do = "anchor_down"}}, {blast(175, 1)},
            {{at_s = 141, do = "cut", where = "drive@1215"}}]""", devices=80, stamps_per_s=0)
        stamps = [self.made(175, 176, device)[0] for device in (6, 78)]
        found = meshtime.compare(stamps[0], stamps[1], archive=self.archive)
        self.assertEqual((found.hops, "the times in the trails" in str(found.with_trails_rests_on)), (None, True))
        self.assert_claims_are_true(self.archive)
        self.assertTrue(any(row["with_trails_most_ns"] for row in self.assert_bundles().values()))

    def test_the_example_locates_a_tremor(self) -> None:
        ramp = {device: (100 * math.cos(0.3 * device), 100 * math.sin(0.3 * device), -5.0 * device)
                for device in range(0, 30, 5)}
        tremor, speed = (20.0, -35.0, -60.0), 5800
        arrivals = ", ".join(f'{{at_s = {131 + math.dist(place, tremor) / speed:.9f}, do = "burst", urgent = true, '
                             f"devices = [{device}], stamps_each = 1, within_s = 0}}" for device, place in ramp.items())
        self.play(f"duration_s = 145\n{ANCHORS}{SLEEPERS}event = [{arrivals}]", devices=28, stamps_per_s=0)
        ids = {device: self.made(131, 132, device)[0] for device in ramp}
        for device, place in ramp.items():
            text("roster", "move", ids[device].split("-")[0], "ramp", "--mine", self.home / "mine",
                 *(f"--{axis}={metres:.3f}" for axis, metres in zip("xyz", place)))
        done = run("env", f"PATH={BUILD / 'bin'}:{os.environ['PATH']}", sys.executable, "-B",
                   SOURCE / "examples/locate_tremor.py", self.archive, self.home / "mine/roster", speed, *ids.values())
        self.assertEqual(done.returncode, 0, done.stderr)
        for line, metres in zip(done.stdout.splitlines(), tremor, strict=True):
            least, most = map(float, line.split()[1:4:2])
            self.assertTrue(least <= metres <= most < least + 1.5, done.stdout)
