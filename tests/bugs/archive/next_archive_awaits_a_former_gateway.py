"""A gateway is retired in good order, and its archive collected. Later the next archive is begun, as archive.md says.

The next archive must not await a gateway that ended before it began. With CONTROL=1 the gateway stays in service.
"""

import time
from pathlib import Path

from _gateways import gateways_owed, on_another_day, two_gateways
from rig import require, text
from rig.archives import CONTROL, command, timeline, uploaded
from rig.fleet import change
from rig.surface import mirror_once


def case(folder: Path) -> None:
    mine, archive = two_gateways(folder), folder / "all"
    assert mirror_once(mine, archive)[0] == 0
    if not CONTROL:
        change(mine, 0, "retire", "post-6", "--for-good")
        time.sleep(8)
        mine.stop(6)
        time.sleep(35)
        text("collect", archive, mine.archives[6], "--roster", mine.roster)
    uploaded(mine, "last in the old archive")
    time.sleep(8)
    assert mirror_once(mine, archive)[0] == 0
    assert on_another_day("+25h", "audit", archive)[0] == 0
    archive.rename(folder / "finished")

    now = int(time.time())
    uploaded(mine, "first in the next")
    time.sleep(8)
    assert mirror_once(mine, archive)[0] == 0
    lost = command("segments", "lost", archive, "post-6")
    code, audit = on_another_day("+25h", "audit", archive)
    listed, ids, _ = timeline(archive, "--from", f"@{now - 1}", "--to", f"@{now + 2}")
    assert ids and audit["faults"] == 0
    require(code == 0 and listed == 0, f"`segments lost` exited {lost.returncode}. A day later `audit` exits {code}, "
            f"and a `timeline` of a later span {listed}: {gateways_owed(audit)}")
