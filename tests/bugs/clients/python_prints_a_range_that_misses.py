"""While its clock is slewed, a device's `time` is at one edge of its interval. What Python prints must hold it all."""

import re
from pathlib import Path
from types import SimpleNamespace

import meshtime
from rig import require

AT_NS = 1_800_000_000 * 10**9


def case(_folder: Path) -> None:
    slewed = SimpleNamespace(status=meshtime.Status.SYNCHRONIZED, anchored=False, time_ns=AT_NS,
                             interval=meshtime.Interval(AT_NS, AT_NS + 3_000_001))
    printed = re.search(r"\.(\d{9})\D* \+- (\d+) ns", meshtime.Answer.__repr__(slewed))
    assert printed
    middle, half = map(int, printed.groups())
    require(middle - half <= 0 and middle + half >= 3_000_001, f"it prints {printed[0]}")
