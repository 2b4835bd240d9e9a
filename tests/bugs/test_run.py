"""An expected failure excuses only its own bug."""

import dataclasses
import unittest

from open_bugs import Bug
from run import judge

BUG = Bug("R0", "Stamps are lost.", "records/lost.py", r"\d+ stamps are lost")


class Judging(unittest.TestCase):
    def test_a_case_with_no_open_bug_must_pass(self) -> None:
        self.assertIsNone(judge("time/other.py", None, [BUG]))
        self.assertIsNotNone(judge("time/other.py", "3 stamps are lost", [BUG]))

    def test_an_open_bug_must_fail_for_its_own_reason(self) -> None:
        self.assertIsNone(judge(BUG.test, "3 stamps are lost", [BUG]))
        self.assertIsNotNone(judge(BUG.test, "time ran backward", [BUG]))
        self.assertIsNotNone(judge(BUG.test, None, [BUG]))

    def test_a_race_may_pass_but_not_fail_in_another_way(self) -> None:
        race = dataclasses.replace(BUG, sometimes=True)
        self.assertIsNone(judge(BUG.test, None, [race]))
        self.assertIsNotNone(judge(BUG.test, "time ran backward", [race]))
