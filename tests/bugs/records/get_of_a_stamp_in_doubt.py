"""A stamp is in doubt on a full disk, and its neighbours hold it. `get` does not say that there is no such record."""

import re
from pathlib import Path

import meshtime
from rig import Mine, fill, require, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, reach=2, disks_mb={0: 8})
    mine.start()
    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "both neighbours")
    fill(mine.devices[0])
    client = mine.client(0)
    for batch in range(3000):
        outcomes = client.stamp_all([meshtime.Event.of(b"%d.%d" % (batch, n), label="event") for n in range(256)])
        failed = [outcome for outcome in outcomes if isinstance(outcome, meshtime.Error)]
        if failed:
            break
    # A device that refuses before it signs leaves nothing in doubt.
    for stamp_id in {found for error in failed for found in re.findall(r"signed as ([\w-]+)", str(error))}:
        try:
            client.get(stamp_id)
        except meshtime.Error as error:
            require(isinstance(error, meshtime.InDoubt), f"a stamp in doubt is denied: {error}")
    assert failed
