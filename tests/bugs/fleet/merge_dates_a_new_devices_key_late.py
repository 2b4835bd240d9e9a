"""A device is admitted to an anchored mine, and stamps. An old backup of the authority's folder signs a change, and
the two histories are merged from that folder, over ten minutes after the stamp.

Right (docs/formats-roster.md, What a merge keeps): "Keys keep their dates", so the stamp verifies as it did.
With CONTROL=1 they are merged from the folder that admitted the device.
"""

import shutil
import time
from pathlib import Path

import meshtime
from rig import Bridge, Mine, require, text, until
from rig.archives import own_cache
from rig.fleet import CONTROL
from rig.inquiry import timeline
from rig.units import add_spare, ask_to_join

# A key's date may be this far from true time without remark.
SLACK_S = 600


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 4, anchors=range(3)), folder / "archive"
    unit = add_spare(mine, [1, 2, 3])
    mine.start(*range(4))
    backup = Path(shutil.copytree(mine.authority, folder / "backup"))
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.settle()
        text("--device", mine.devices[1], "roster", "admit", "--mine", mine.authority, ask_to_join(mine, unit),
             "--name", "gas-monitor")
        until(lambda: mine.answers(unit) and mine.client(unit).now().anchored, "the new device")
        mine.client(unit).stamp(meshtime.Event.of(b"CH4 2.1%", label="methane"))
        text("collect", archive, mine.devices[unit], "--key", mine.collector)
        before = timeline(archive)[0][0]
        time.sleep(SLACK_S + 5)
        text("--device", folder / "office", "roster", "rename", "post-3", "pump", "--mine", backup)
        ours, theirs = (mine.authority, backup) if CONTROL else (backup, mine.authority)
        text("--device", mine.devices[1], "roster", "merge", theirs / "roster", "--mine", ours)
    mine.stop()
    text("collect", archive, mine.devices[1], "--roster", ours / "roster")
    after = timeline(archive)[0][0]
    require((after["in_doubt"], after["caution"]) == (before["in_doubt"], before["caution"]),
            f"since the merge, the stamp has in_doubt={after['in_doubt']} and the caution: {after['caution']}")
