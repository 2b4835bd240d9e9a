"""An archive is two days old. One of its two gateways has been off for a minute.

`audit` may exit 1 only once a gateway has been awaited for a day. With CONTROL=1 the archive was begun today.
"""

import time
from pathlib import Path

from _gateways import gateways_owed, on_another_day, two_gateways
from rig import require
from rig.archives import CONTROL, uploaded
from rig.surface import mirror_once, mirror_words


def case(folder: Path) -> None:
    mine, archive = two_gateways(folder), folder / "all"
    assert on_another_day("+0" if CONTROL else "-2d", *mirror_words(mine, archive)[2:])[0] == 0
    uploaded(mine, "today")
    time.sleep(8)
    assert mirror_once(mine, archive)[0] == 0
    assert on_another_day("+0", "audit", archive)[0] == 0
    mine.stop(6)
    time.sleep(50)
    uploaded(mine, "a minute later")
    mirror_once(mine, archive)
    code, audit = on_another_day("+0", "audit", archive)
    assert gateways_owed(audit) and audit["faults"] == 0
    require(code == 0, f"`audit` exits {code}, with {audit['overdue']} overdue for a day: {gateways_owed(audit)}")
