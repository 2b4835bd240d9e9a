"""A counter carries time only across a span with no fault, flag or unwitnessed gap."""

import shutil
from datetime import datetime
from pathlib import Path

from mine import text
from played import ANCHORS, SECOND, Played, Row, said, span

TAI_LESS_UTC_S = 37


class Counters(Played):
    def assert_estimated(self, stamps: list[str], listed: dict[str, Row]) -> None:
        """Each has a time that is right, and that is called no more than an estimate."""
        for name in stamps:
            row = listed[name]
            self.assertIn("its time is not proven", row["caution"])
            self.assertEqual((row["utc"], row["true_earliest_ns"], row["in_doubt"]), ("", "", "0"))
            shown_s = datetime.fromisoformat(row["time"][:26] + "Z").timestamp() + TAI_LESS_UTC_S
            self.assertAlmostEqual(shown_s, int(self.stamps[name]["true_ns"]) / SECOND,
                                   delta=int(row["half_width_ns"]) / SECOND + 2e-6)

    def test_with_no_fault_every_stamp_is_dated_and_none_has_a_caution(self) -> None:
        self.play(ANCHORS + 'duration_s = 400\nevent = [{at_s = 100, do = "cut", where = ["drive@300"], for_s = 220}]',
                  devices=20, stamps_per_s=2)
        listed = self.assert_all_is_true()
        self.assertEqual({listed[each]["caution"] for each in self.made(60, 400)}, {""})
        self.assertTrue(all(listed[each]["true_earliest_ns"] for each in self.made(20, 400)))
        self.assert_estimated([name for name, row in listed.items() if not row["true_earliest_ns"]], listed)
        self.assertEqual(said("reconcile", self.archive)["withheld"], 0)

    def test_the_end_of_a_lease_breaks_no_counter_so_a_split_is_bridged(self) -> None:
        self.play('duration_s = 600\nevent = [{at_s = 100, do = "cut", where = ["drive@400"], for_s = 360}]', 20)
        self.assertEqual(said("reconcile", self.archive)["withheld"], 0)
        self.assertTrue(list(self.archive.glob("notes/*/*-split-*")))
        account = Path(said("seal", self.archive)["manifest"]).with_name("account").read_text()
        self.assertEqual(account.count("\tunbroken\t"), 20)
        self.assert_all_is_true()

    def test_no_note_crosses_a_step_that_slow_links_hid(self) -> None:
        for heal, stamps_per_s in (("", 3), (", for_s = 280", 0)):
            self.play(ANCHORS + f"""duration_s = 500
                event = [{{at_s = 150, do = "cut", where = ["drive@440"]{heal}}},
                         {{at_s = 220, do = "link", devices = [20], extra_delay_us = 300000, for_s = 200}},
                         {{at_s = 230, do = "burst", devices = [20], stamps_each = 5, within_s = 20}},
                         {{at_s = 260, do = "clock_fault", devices = [20], step_us = 9000, for_s = 1}}]""",
                      21, stamps_per_s=stamps_per_s)
            self.assert_all_is_true()

    def test_a_note_allows_for_a_step_that_is_smaller_than_its_links_are_wide(self) -> None:
        for step_us in (-300, -380):
            self.play(ANCHORS + f"""duration_s = 330
                event = [{{at_s = 100, do = "anchor_down", for_s = 120}},
                         {{at_s = 160, do = "link", devices = [9], extra_delay_us = 400, for_s = 100}},
                         {{at_s = 190, do = "burst", devices = [9], stamps_each = 20, within_s = 24}},
                         {{at_s = 215, do = "clock_fault", devices = [9], step_us = {step_us}, for_s = 1}}]""",
                      stamps_per_s=0)
            self.assertEqual({row["reconciled"] for row in self.assert_all_is_true().values()}, {"1"})

    def test_a_note_allows_for_many_steps_that_are_each_too_small_to_show(self) -> None:
        again = "every_s = 20, times = 5"
        self.play(ANCHORS + f"""duration_s = 530
            event = [{{at_s = 100, do = "anchor_down", for_s = 300}},
                     {{at_s = 105, do = "burst", devices = [9], stamps_each = 30, within_s = 179}},
                     {{at_s = 110, do = "link", devices = [9], extra_delay_us = 800, for_s = 340}},
                     {{at_s = 286, do = "clock_fault", devices = [9], step_us = -764, for_s = 1, {again}}}]""",
                  seed=147, stamps_per_s=0)
        self.assert_all_is_true()

    def test_a_note_allows_for_a_step_by_neighbours_trails_where_the_devices_own_are_lost(self) -> None:
        self.play(ANCHORS + """duration_s = 540
            event = [{at_s = 180, do = "burst", devices = [9], stamps_each = 250, within_s = 350},
                     {at_s = 200, do = "anchor_down", for_s = 120},
                     {at_s = 359, do = "link", devices = [9], extra_delay_us = 200, for_s = 45},
                     {at_s = 384, do = "clock_fault", devices = [9], step_us = -102, for_s = 1}]""",
                  seed=22, stamps_per_s=0)
        shutil.rmtree(self.archive)
        shutil.rmtree(self.disks / "9")
        text("collect", self.archive, self.disks, "--roster", self.home / "mine/roster", "--jobs", 2)
        self.assertGreater(sum(row["reconciled"] == "1" for row in self.assert_all_is_true().values()), 50)

    def test_no_note_crosses_a_step_that_nobody_was_there_to_see(self) -> None:
        self.play(ANCHORS + """duration_s = 560
            event = [{at_s = 100, do = "cut", where = ["drive@255"], for_s = 350},
                     {at_s = 280, do = "clock_fault", devices = [9], step_us = 8000, for_s = 1}]""")
        self.assert_estimated(self.made(180, 440, 9), self.assert_all_is_true())

    def test_a_device_that_stays_alone_has_its_stamps_estimated_and_listed(self) -> None:
        self.play(ANCHORS + """duration_s = 600
            event = [{at_s = 100, do = "cut", where = ["drive@255"]},
                     {at_s = 300, do = "burst", devices = [9], stamps_each = 3, within_s = 10}]""", stamps_per_s=0)
        self.assert_estimated(stamps := self.made(0, 600), self.assert_all_is_true())
        self.assertEqual(self.assert_bundles(*span(290, 320)).keys(), set(stamps))
        self.assertEqual(self.timeline(self.archive, *span(400, 500))[0]["timeless"], len(stamps))
        for tail in said("audit", self.archive)["uncovered"]:
            self.assertIn("it stopped cleanly here", tail["detail"], "its disk was read to its end")

    def test_no_note_crosses_a_step_in_a_pause(self) -> None:
        for step_us in (-50_000, -5000):
            self.play(ANCHORS + f"""duration_s = 360
                event = [{{at_s = 0, do = "anchor_down", for_s = 300}},
                         {{at_s = 115, do = "burst", devices = [9], stamps_each = 3, within_s = 20}},
                         {{at_s = 135, do = "pause", devices = [9], for_s = 25}},
                         {{at_s = 140, do = "clock_fault", devices = [9], step_us = {step_us}, for_s = 1}}]""",
                      seed=204, stamps_per_s=0)
            self.assert_all_is_true()

    def test_no_note_crosses_a_step_of_a_device_that_started_alone(self) -> None:
        self.play(ANCHORS + """duration_s = 280
            event = [{at_s = 150, do = "cut", where = ["drive@255"], for_s = 48},
                     {at_s = 151, do = "kill", devices = [9], for_s = 12},
                     {at_s = 166, do = "burst", devices = [9], stamps_each = 3, within_s = 10},
                     {at_s = 191, do = "clock_fault", devices = [9], step_us = -15_000_000, for_s = 1}]""",
                  seed=205, stamps_per_s=0)
        self.assert_all_is_true()

    def test_no_note_crosses_a_jump_that_was_flagged_in_group_time(self) -> None:
        self.play(ANCHORS + """duration_s = 1000
            oscillator = {calendar = "saved"}
            event = [{at_s = 80, do = "anchor_down", for_s = 800}, {at_s = 100, do = "kill", for_s = 400},
                     {at_s = 570, do = "burst", devices = [5], stamps_each = 3, within_s = 10},
                     {at_s = 690, do = "burst", devices = [5], stamps_each = 3, within_s = 10},
                     {at_s = 720, do = "clock_fault", devices = [5], step_us = 5_000_000, for_s = 1}]""",
                  stamps_per_s=0)
        listed = self.assert_all_is_true()
        self.assertEqual({listed[each]["in_doubt"] for each in self.made(675, 719, 5)}, {"1"})
        self.assert_not_in_doubt(self.made(0, 600))

    def test_a_gap_by_the_counter_needs_it_to_be_unbroken(self) -> None:
        for step_us, basis in ((0, "counter"), (5_000_000, None)):
            self.play(f"""duration_s = 450
                event = [{{at_s = 150, do = "clock_fault", devices = [{5 if step_us else 0}], step_us = 5_000_000}},
                         {{at_s = 1, do = "burst", devices = [5], stamps_each = 1, within_s = 0.1}},
                         {{at_s = 420, do = "burst", devices = [5], stamps_each = 1}}]""", stamps_per_s=0)
            self.assertEqual(said("compare", *self.made(0, 450), "--archive", self.archive)["basis"], basis)
            self.assert_all_is_true()

    def test_a_crystal_that_fails_again_and_again_is_in_doubt_each_time(self) -> None:
        again = "every_s = 100, times = 16"
        self.play(ANCHORS + f"""duration_s = 1650
            event = [{{at_s = 100, do = "clock_fault", devices = [5], step_us = -5000, for_s = 1, {again}}},
                     {{at_s = 100.02, do = "burst", devices = [5], stamps_each = 1, within_s = 0.0001, {again}}}]""",
                  devices=8, stamps_per_s=0)
        listed = self.timeline(self.archive)[1]
        self.assertEqual({listed[each]["in_doubt"] for each in self.made(0, 1650)}, {"1"})

    def test_doubt_ends_though_an_accusers_disk_was_full_as_its_flag_cleared(self) -> None:
        self.play(ANCHORS + """duration_s = 480
            event = [{at_s = 100, do = "clock_fault", devices = [5], rate_ppm = 5000, for_s = 20},
                     {at_s = 125, do = "disk_full", devices = [3], for_s = 120},
                     {at_s = 126, do = "burst", devices = [3], stamps_each = 20, within_s = 100}]""")
        self.assert_not_in_doubt(self.made(360, 480, 5))

    def test_a_jump_and_a_restart_void_no_other_stamp(self) -> None:
        self.play(ANCHORS + """duration_s = 560
            event = [{at_s = 200, do = "clock_fault", devices = [5], step_us = 40_000_000, for_s = 1},
                     {at_s = 200.01, do = "burst", devices = [5], stamps_each = 1, within_s = 0.01},
                     {at_s = 210, do = "stop", devices = [5], for_s = 2}]""")
        self.assert_not_in_doubt(self.made(0, 130) + self.made(450, 560))
        self.assert_all_is_true()

    def test_stamps_after_a_jump_back_are_not_backdated(self) -> None:
        self.play(ANCHORS + """duration_s = 730
            event = [{at_s = 398, do = "burst", devices = [5], stamps_each = 1},
                     {at_s = 400, do = "clock_fault", devices = [5], step_us = -380_000_000, for_s = 1}]""")
        self.assert_not_in_doubt(self.made(600, 730))
        self.assert_all_is_true()
        # A stamp from before the jump may have nearly the reading of one from long after it.
        readings = {each: int(row["counter_ns"]) for each, row in self.stamps.items()}
        for late in self.made(600, 730, 5)[:3]:
            _, early = min((abs(readings[each] - readings[late]), each) for each in self.made(60, 330, 5))
            self.assertEqual(said("compare", early, late, "--archive", self.archive)["order"], "before")

    def test_a_trace_does_not_reach_back_across_a_jump(self) -> None:
        self.play(ANCHORS + """duration_s = 480
            event = [{at_s = 100, do = "anchor_down"},
                     {at_s = 160, do = "clock_fault", devices = [7], step_us = 200_000, for_s = 1},
                     {at_s = 320, do = "burst", devices = [7], stamps_each = 5, within_s = 100}]""", stamps_per_s=0)
        self.assertNotIn("contradicted",
                         {said("trace", each, "--archive", self.archive)["verdict"] for each in self.made(0, 480)})
