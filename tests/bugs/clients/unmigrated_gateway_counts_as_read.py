"""A mine goes from 0.4 to 0.5. The gateway's archive is on a full disk, so it cannot be migrated yet.

`mirror` must take its records, or name the gateway as lacking. With CONTROL=1 the disk has room.
"""

import signal
import time
from pathlib import Path
from unittest import mock

from rig import Mine, archived, fill, must, require, until
from rig.old_release import released
from rig.surface import CONTROL, events, mirror_once


def case(folder: Path) -> None:
    old = released("0.4")
    with mock.patch("mine.BUILD", old), mock.patch("rig.daemons.BUILD", old):
        mine = Mine(folder, 5, reach=4, gateways=[0])
        own = mine.archives[0]
        must("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", own.parent)
        mine.start()
        (event := folder / "event").write_text("gas")
        for turn in range(20):
            must(old / "bin/meshtime", "--device", mine.devices[2], "wait", "--within-us", 100_000)
            must(old / "bin/meshtime", "--device", mine.devices[2], "stamp", event, "--label", f"gas {turn}",
                 "--out", folder / f"{turn}.record")
        until(lambda: len(archived(own)) == 20, "the uploads")
    mine.stop(how=signal.SIGKILL)
    if not CONTROL:
        fill(own.parent)
    mine.settings[0]["gateway"]["listen"] = "127.0.2.1"
    mine.start()
    time.sleep(20)
    assert len(archived(own)) == 20

    code, said = mirror_once(mine, folder / "all")
    streamed, lines, warning = events(folder / "all")
    require(len(lines) == 20
            or code != 0, f"the mirror has {len(lines)} of the gateway's 20 stamps, and exits {code}, having "
            f"read {said.get('read')} of {said.get('gateways')}. `events` exits {streamed} and says '{warning}'")
