"""An expected failure excuses only its own bug."""

import dataclasses
import unittest

from open_bugs import Bug
from rig import Simulation
from rig.simulated import shifted
from run import excess, judge, seek

BUG = Bug("R0", "Stamps are lost.", "records/lost.py", r"\d+ stamps are lost")


class Judging(unittest.TestCase):
    def test_a_case_with_no_open_bug_must_pass(self) -> None:
        self.assertIsNone(judge("time/other.py", None, [BUG]))
        self.assertIsNotNone(judge("time/other.py", "3 stamps are lost", [BUG]))

    def test_an_open_bug_must_fail_for_its_own_reason(self) -> None:
        self.assertIsNone(judge(BUG.test, "3 stamps are lost", [BUG]))
        self.assertIsNotNone(judge(BUG.test, "time ran backward", [BUG]))
        self.assertIsNotNone(judge(BUG.test, None, [BUG]))

    def test_an_open_bug_may_get_no_worse_than_is_known(self) -> None:
        known = dataclasses.replace(BUG, fails_with=r"(\d+) stamps are lost", figure=[2, 9])
        for lost in range(12):
            self.assertEqual(judge(BUG.test, f"{lost} stamps are lost", [known]) is None, 2 <= lost <= 9, lost)

    def test_a_named_breach_does_not_excuse_another_beside_it(self) -> None:
        slow = dataclasses.replace(BUG, fails_with="no_service|not_clear: promise 4", breaks=["no_time"])
        self.assertIsNone(judge(BUG.test, "broken promises: no_time, no_service\nmore", [slow]))
        self.assertIsNone(judge(BUG.test, "not_clear: promise 4, twice", [slow]))
        for planted in ("broken promises: overlap, lost_record, no_service", "broken promises: no_service, service",
                        "seed 2 breaks promises: lost_record, no_service", "not_clear: promise 4\noverlap: promise 1"):
            self.assertIsNotNone(judge(BUG.test, planted, [slow]), planted)

    def test_a_case_beside_a_bug_may_show_its_breach_and_nothing_else(self) -> None:
        late = dataclasses.replace(BUG, breaks=["not_clear"], also={"time/other.py": 9})
        for outcome in (None, "broken promises: not_clear"):
            self.assertIsNone(judge("time/other.py", outcome, [late]))
        for planted in ("broken promises: not_clear, stuck", "3 stamps are lost\nbroken promises: not_clear"):
            self.assertIsNotNone(judge("time/other.py", planted, [late]), planted)

    def test_a_bug_beside_it_does_not_hide_that_its_own_is_gone(self) -> None:
        late = Bug("R1", "Stamps are late.", "time/other.py", "not_clear", also={BUG.test: 9})
        self.assertIsNotNone(judge(BUG.test, "broken promises: not_clear", [BUG, late]))

    def test_nor_does_a_bug_that_is_gone_hide_a_breach_that_none_names(self) -> None:
        late = Bug("R1", "Stamps are late.", "time/other.py", "not_clear", also={BUG.test: 9})
        self.assertIn("overlap", judge(BUG.test, "broken promises: not_clear, overlap", [BUG, late]) or "")

    def test_a_case_beside_a_bug_may_show_it_only_so_often_in_all_its_runs(self) -> None:
        late = dataclasses.replace(BUG, breaks=["not_clear", "stuck"], also={"time/other.py": 9})
        self.assertIsNone(excess("time/other.py", [("not_clear", 4), ("not_clear", 5)], [late]))
        self.assertIsNotNone(excess("time/other.py", [("not_clear", 4), ("not_clear", 5), ("stuck", 1)], [late]))

    def test_its_own_case_may_show_a_bug_only_so_often(self) -> None:
        late = dataclasses.replace(BUG, breaks=["not_clear"], most=9)
        self.assertIsNone(excess(BUG.test, [("not_clear", 9)], [late]))
        self.assertIsNotNone(excess(BUG.test, [("not_clear", 10)], [late]))

    def test_a_simulation_that_misses_its_bug_tries_other_seeds(self) -> None:
        def sought(*outcomes: str | None, runs: int = 1) -> tuple[bool, int]:
            """Whether the case is accepted, and on how many different seeds it ran."""
            shifts = []

            def attempt(_: str) -> str | None:
                shifts.append(Simulation.seed_shift)
                return outcomes[len(shifts) - 1]

            Simulation.runs = runs
            return seek(BUG.test, [dataclasses.replace(BUG, tries=3)], attempt) is None, len(set(shifts))

        self.assertEqual(sought(None, None, "3 stamps are lost"), (True, 3))
        self.assertEqual(sought(None, None, None), (False, 3))
        self.assertEqual(sought(None, "time ran backward", "3 stamps are lost"), (False, 2))
        self.assertEqual(sought("time ran backward", "3 stamps are lost"), (False, 1))
        self.assertEqual(sought(None, "3 stamps are lost", runs=0), (False, 1))
        self.assertEqual(shifted(("--seed", 7, "--keep-disks"), 100), ["--seed", 107, "--keep-disks"])
        self.assertEqual(shifted(("--keep-disks",), 100), ["--keep-disks", "--seed", 100])

    def test_a_race_may_pass_but_not_fail_in_another_way(self) -> None:
        race = dataclasses.replace(BUG, sometimes=True)
        self.assertIsNone(judge(BUG.test, None, [race]))
        self.assertIsNotNone(judge(BUG.test, "time ran backward", [race]))
