"""What an open bug excuses in an emulated mine has a limit in kind, count, size and devices."""

import unittest

from rig.lab import Known

KNOWN = Known({"overlap", "anchored"}, count=50, worst_us=20, devices=range(29, 37))
MISS = {"kind": "overlap", "count": 30, "worst_us": 3.5, "devices": [30, 36]}


class Excusing(unittest.TestCase):
    def test_it_covers_its_own_bug(self) -> None:
        self.assertTrue(KNOWN.covers([MISS]))

    def test_it_covers_no_more(self) -> None:
        for more in ({"kind": "lost_record"}, {"kind": "backward"}, {"count": 51}, {"worst_us": 1e7},
                     {"devices": [3, 30]}):
            self.assertFalse(KNOWN.covers([MISS | more]), more)
        self.assertFalse(KNOWN.covers([MISS, MISS | {"kind": "anchored"}]))

    def test_by_default_nothing_is_covered(self) -> None:
        self.assertFalse(Known().covers([MISS]))
