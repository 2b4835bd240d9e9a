"""One of two gateways is destroyed with its archive. The operator retires it, and runs `segments lost`.

The mirror's archive has every stamp, and must no longer await that gateway. With REPLACE=1 a new unit takes its place
instead. With CONTROL=1 the gateway's archive survives, and is collected.
"""

import os
import time
from pathlib import Path

from _gateways import gateways_owed, on_another_day, two_gateways
from rig import require, text, until
from rig.archives import CONTROL, command, timeline, uploaded
from rig.fleet import change, new_unit, spread
from rig.surface import mirror_once

REPLACE = os.environ.get("REPLACE") == "1"


def case(folder: Path) -> None:
    mine, archive = two_gateways(folder), folder / "all"
    time.sleep(8)
    assert mirror_once(mine, archive)[0] == 0
    if CONTROL:
        change(mine, 0, "retire", "post-6", "--for-good")
        spread(mine, 0, 1)
        time.sleep(8)
    mine.stop(6)
    time.sleep(40)
    if CONTROL:
        text("collect", archive, mine.archives[6], "--roster", mine.roster)
    elif REPLACE:
        mine.archives[6].rename(folder / "destroyed")
        change(mine, 0, "admit", new_unit(mine, 6), "--replaces", "post-6")
        until(lambda: mine.answers(6) and mine.synchronized(6), "the new unit")
    else:
        change(mine, 0, "retire", "post-6", "--for-good")
    time.sleep(35)
    uploaded(mine, "after")
    time.sleep(8)
    assert mirror_once(mine, archive)[0] == 0
    lost = command("segments", "lost", archive, "post-6")
    code, audit = on_another_day("+25h", "audit", archive)
    listed, ids, _ = timeline(archive)
    assert len(ids) == 2 and audit["faults"] == 0
    require(code == 0 and listed == 0, f"`segments lost` said {(lost.stdout + lost.stderr).strip()!r}. A day later "
            f"`audit` exits {code}, and `timeline` {listed}: {gateways_owed(audit)}")
