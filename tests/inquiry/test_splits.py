"""One odd trail, a power cut or a second fall does not cost the rest their hindsight time, sides or trace."""

import shutil

from mine import BUILD, run, text
from played import ANCHORS, ROUND, SECOND, SOURCE, START, Played, said, span


def fall(at_s: int, metres: int = 585) -> str:
    return f'{{at_s = {at_s}, do = "cut", where = "drive@{metres}", for_s = 120}}'


class Hindsight(Played):
    def assert_covered(self, *falls_s: int) -> None:
        counts = said("reconcile", self.archive, "--jobs", 2)
        listed = self.assert_claims_are_true(self.archive)
        self.assertEqual(counts["in_hindsight"], sum(bool(row["hindsight"]) for row in listed.values()))
        for at_s in falls_s:
            names = [listed[each]["hindsight"] for each in self.made(at_s + 5, at_s + 115)]
            self.assertGreater(max(map(names.count, set(names) - {""}), default=0), 0.9 * len(names), at_s)
        self.assertEqual(self.assert_bundles(), listed)

    def test_a_second_larger_fall_leaves_the_first_its_clock(self) -> None:
        for second_s in (400, 520):
            self.play(f"duration_s = {second_s + 240}\nevent = [{fall(160)}, {fall(second_s, 525)}]", 24)
            self.assert_covered(160, second_s)

    def test_a_power_cut_before_the_fall_costs_it_nothing(self) -> None:
        for seed in (1, 2, 3):
            self.play(f'{ANCHORS}duration_s = 480\nevent = [{{at_s = 182, do = "kill", for_s = 5}}, {fall(255)}]',
                      24, seed)
            self.assert_covered(255)

    def test_a_voter_that_invents_a_group_costs_it_nothing(self) -> None:
        self.play(f"duration_s = 400\nevent = [{fall(160)}]", 24)
        roster = self.home / "mine/roster"
        voter = (shown := said("roster", "show", roster))["devices"][shown["voters"][0]]["name"]
        done = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-B",
                   SOURCE / "tests/bugs/inquiry/_invent_a_group.py",
                   self.disks / voter.removeprefix("lab-"), 1, (START + 140 * SECOND) // ROUND)
        self.assertEqual(done.returncode, 0, done.stderr)
        shutil.rmtree(self.archive)
        text("collect", self.archive, self.disks, "--roster", roster)
        self.assert_covered(160)

    def test_the_timeline_says_when_there_is_none(self) -> None:
        self.play(f"duration_s = 400\nevent = [{fall(160)}]", 24)
        self.assertIn("have no hindsight time", run(BUILD / "bin/meshtime", "timeline", self.archive).stderr)
        text("reconcile", self.archive)
        self.assertEqual(self.timeline(self.archive)[0]["without_hindsight"], 0)


class Summary(Played):
    def test_it_finds_a_short_split_in_a_long_span(self) -> None:
        self.play('duration_s = 2700\nevent = [{at_s = 1085, do = "cut", where = "drive@195", for_s = 65}]')
        for first_s in (100, 120, 140, 160):
            sides = said("timeline", self.archive, *span(first_s, 2700), "--summary")["sides"]
            self.assertEqual([len(each["devices"]) for each in sides], [7, 3])


class Trace(Played):
    def assert_traced(self, first_s: int, last_s: int) -> None:
        names = [each for each in self.made(first_s, last_s) if self.stamps[each]["status"] == "synchronized"]
        self.assertTrue(names)
        self.assertEqual([each for each in names if not said("trace", each, "--archive", self.archive)["traced"]], [])

    def test_anchors_that_end_alone_keep_their_earlier_trails(self) -> None:
        self.play('anchor = {where = "portal", devices = 2}\nduration_s = 480\n'
                  'event = [{at_s = 160, do = "cut", where = ["drive@15", "drive@45"]}]')
        self.assert_traced(120, 130)

    def test_a_restart_of_every_device_within_a_round_leaves_a_trace(self) -> None:
        for order in (range(8), range(7, -1, -1)):
            restarts = (f'{{at_s = {122 + 2 * turn}, do = "kill", devices = [{device}], for_s = 0.2}}'
                        for turn, device in enumerate(order))
            self.play(f"duration_s = 300\nmine = {{range_m = 250}}\nevent = [{', '.join(restarts)}]", 8, stamps_per_s=3)
            self.assert_traced(122, 145)
