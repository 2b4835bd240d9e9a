"""Accidents on whose archives or bundles the two verifiers once differed."""

from random import Random

from played import Played


class BothVerifiers(Played):
    def test_an_accused_stamp_with_only_group_time_is_in_doubt(self) -> None:
        self.play("""duration_s = 340
event = [{at_s = 100, do = "cut", where = "drive@525"},
    {at_s = 100, do = "kill", devices = [18, 19, 20, 21, 22, 23], for_s = 10},
    {at_s = 200, do = "clock_fault", devices = [20], rate_ppm = -300, for_s = 20},
    {at_s = 200, do = "burst", devices = [20, 22], stamps_each = 20, within_s = 2}]""", 24)
        listed = self.timeline(self.archive)[1]
        self.assertEqual({(listed[each]["earliest_ns"], listed[each]["in_doubt"]) for each in self.made(200, 202, 20)},
                         {("", "1")})
        self.assert_verifiers_agree(self.archive, listed, Random(1))

    def test_a_convicted_holders_receipt_counts_for_nothing(self) -> None:
        self.play("""duration_s = 380
event = [{at_s = 100, do = "clock_fault", devices = [5], step_us = -500_000, for_s = 10, every_s = 90, times = 3},
    {at_s = 100, do = "burst", stamps_each = 30, within_s = 3, every_s = 90, times = 3}]""")
        second = self.assert_verifiers_agree(self.archive, self.timeline(self.archive)[1], Random(1))
        self.assertTrue(any(each["verified"] and each["neighbours"]["contradicting"] for each in second.values()))

    def test_a_flag_in_a_new_era_is_not_held_against_the_old(self) -> None:
        self.play("""duration_s = 340
event = [{at_s = 150, do = "new_era", devices = [0]},
    {at_s = 220, do = "clock_fault", devices = [5], step_us = 3000, for_s = 5},
    {at_s = 140, do = "burst", devices = [2, 5], stamps_each = 25, within_s = 50}]""")
        self.assert_verifiers_agree(self.archive, self.assert_bundles(), Random(1))
