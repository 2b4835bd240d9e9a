"""A gas alarm reaches the gateway's archive, which lies outside the gateway's own folder. A fall then buries the far
half of the tunnel. The auditor collects every device's folder that is left, but not that archive.

Right: the audit says INCOMPLETE, as "a gateway's archive was not read".
CONTROL=1 leaves the gateway's own folder out too.
"""

from pathlib import Path

import meshtime
from rig import Mine, archived, ask, require, text, until
from rig.inquiry import CONTROL


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 10, gateways=[0]), folder / "archive"
    mine.settle()
    mine.stamp(1, "all clear")
    mine.client(9).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas alarm", carry=True, urgent=True))
    until(lambda: "gas alarm" in archived(mine.archives[0]), "the alarm")
    mine.stop()
    text("collect", archive, *mine.devices[CONTROL:5])
    assert CONTROL or "gas alarm" not in archived(archive)
    said = [" ".join(line.split()) for line in text("audit", archive).splitlines()
            if line.startswith(("SOUND", "INCOMPLETE", "Read"))]
    require(not ask("audit", archive)["sound"], f"the alarm is only in the unread archive, and the audit says {said}")
