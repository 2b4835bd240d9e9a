"""No verdict rests on mesh time, or a group's time, being true time."""

import subprocess

from mine import BUILD, text
from played import ANCHORS, Played, said, span


class Timescales(Played):
    def test_a_span_lists_or_counts_each_stamp_that_has_only_a_groups_time(self) -> None:
        self.play(ANCHORS + """duration_s = 1050
            oscillator = {calendar = "saved"}
            event = [{at_s = 80, do = "anchor_down", for_s = 900}, {at_s = 100, do = "kill", for_s = 600}]""")
        text("seal", self.archive)
        summary, listed = self.timeline(self.archive, *span(800, 1050))
        hidden = set(self.made(800, 1050)) - listed.keys()
        self.assertGreater(len(hidden), 100)
        self.assertGreaterEqual(summary["timeless"], len(hidden))
        self.assert_bundles(*span(800, 1050))
        [excerpt] = self.home.glob("bundle*/excerpt")
        self.assertEqual(self.timeline(excerpt, *span(800, 1050))[0]["timeless"], summary["timeless"])
        text("reconcile", self.archive)
        self.assertLessEqual(set(self.made(800, 1050)), self.assert_bundles(*span(800, 1050)).keys())

    def test_keys_are_not_dated_by_a_mine_that_is_a_day_behind(self) -> None:
        self.play("""duration_s = 260
            oscillator = {calendar = "none"}
            event = [{at_s = 100, do = "rotate", for_s = 30, devices = [4, 5, 6, 7, 8]}]""")
        listed = self.assert_all_is_true()
        self.assertEqual({listed[each]["caution"] for each in self.made(60, 260)}, {""})

    def test_an_accusation_from_before_its_accuser_had_a_time_spares_the_past(self) -> None:
        self.play(ANCHORS + """duration_s = 420
            event = [{at_s = 295, do = "kill", for_s = 5},
                     {at_s = 300, do = "clock_fault", devices = [5], rate_ppm = 5000, for_s = 60},
                     {at_s = 305, do = "burst", devices = [5], stamps_each = 3, within_s = 40}]""")
        self.assert_not_in_doubt(self.made(0, 200))
        listed = self.assert_all_is_true()
        self.assertEqual({listed[each]["in_doubt"] for each in self.made(300, 360, 5)}, {"1"})

    def test_an_accusation_in_one_era_spares_the_stamps_of_another(self) -> None:
        for jump_s, spared in ((420, (60, 155)), (150, (280, 560))):
            self.play(f"""duration_s = 560
                event = [{{at_s = 160, do = "new_era", devices = [5]}},
                         {{at_s = {jump_s}, do = "clock_fault", devices = [8], step_us = -3000, for_s = 1}}]""",
                      seed=223)
            self.assert_not_in_doubt(self.made(*spared))

    def test_a_flag_that_is_up_as_an_era_ends_reaches_into_the_next(self) -> None:
        for first in (0, 5, 9):
            self.play(f"""duration_s = 260
                event = [{{at_s = 150, do = "clock_fault", devices = [8], step_us = -3000, for_s = 1}},
                         {{at_s = 160, do = "new_era", devices = [{first}]}},
                         {{at_s = 185, do = "burst", devices = [8], stamps_each = 3, within_s = 20}}]""",
                      stamps_per_s=0)
            self.assertEqual({row["in_doubt"] for row in self.timeline(self.archive)[1].values()}, {"1"})

    def test_a_span_in_true_time_tells_of_what_is_missing_wherever_mesh_time_is(self) -> None:
        leads = []
        for seed in range(1, 20):
            self.play(ANCHORS + """duration_s = 420
                oscillator = {rtc_error_ms = 900_000}
                event = [{at_s = 0, do = "anchor_down", for_s = 150}, {at_s = 300, do = "cut", where = ["drive@255"]},
                         {at_s = 320, do = "burst", devices = [9], stamps_each = 3, within_s = 60},
                         {at_s = 400, do = "kill", devices = [9]}]""", seed=seed)
            self.assertTrue(self.warnings_about(self.made(320, 400, 9)[0], *span(300, 400)))
            last = self.stamps[self.made(250, 300, 0)[-1]]
            leads.append(int(last["time_ns"] or 0) - int(last["true_ns"]))
            if leads[-1] > 250 * 10**9:
                summary, listed = self.timeline(self.archive, *span(100, 140))
                self.assertGreaterEqual(summary["timeless"], len(set(self.made(0, 140)) - listed.keys()))
                self.assert_bundles(*span(100, 300))
                return
        self.fail(f"no mine's clock led: {leads}")

    def test_a_finding_does_not_call_the_mines_clock_utc(self) -> None:
        self.play("""duration_s = 320
            event = [{at_s = 150, do = "cut", where = ["drive@255"], for_s = 100},
                     {at_s = 180, do = "burst", devices = [9], stamps_each = 2, within_s = 10}]""", stamps_per_s=0)
        details = "".join(each["detail"] for each in said("audit", self.archive)["findings"])
        self.assertRegex(details, r"first witnessed at [\d:T-]{19} by the mine's clock")

    def test_a_time_of_day_is_never_put_on_another_day_than_was_meant(self) -> None:
        self.play("duration_s = 70")
        for words in (("--from", "2027-01-15 08:00 Australia/Brisbane", "--to", "23:00"),
                      ("--zone", "Australia/Brisbane", "--from", "2027-01-15 08:00", "--to", "23:00Z")):
            done = subprocess.run([BUILD / "bin/meshtime", "timeline", self.archive, *words], capture_output=True,
                                  text=True, check=False)
            self.assertIn("give its date too", done.stderr)
        # Its stamps lie on both sides of midnight there, and on one day in UTC.
        self.assertIn("give its date too", text("timeline", self.archive, "--from", "00:00-08:00", code=2))
        self.assertTrue(self.timeline(self.archive, "--zone=-08:00", "--from", "08:00Z")[1])
