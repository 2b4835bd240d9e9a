"""Two units run at once under one key, and both stamp. The audit proves it: `overlap`, and neither's records verify.
The authority then runs `roster revoke --archive A --all`.

Right: it refuses, as it does for a fork ("the key has signed two histories"), or the stamps stay in doubt. The
authority "cannot quietly change the past".
CONTROL=1 revokes with no cover.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, require, text
from rig.inquiry import CONTROL, collected, meshtime_run, timeline


def case(folder: Path) -> None:
    mine = Mine(folder, 12, reach=3, voters=range(4, 8))
    shutil.copy(mine.devices[0] / "key", mine.devices[11] / "key")
    mine.settle()
    for _ in range(3):
        mine.stamp(0, "gas alarm")
        false, = mine.stamp(11, "all clear")
        time.sleep(3)
    archive = collected(mine)
    assert "NOT VERIFIED: overlap" in text("verify", false.id, "--archive", archive, code=1)
    revoked = meshtime_run("roster", "revoke", "post-0", "--mine", mine.authority,
                           *([] if CONTROL else ["--archive", archive, "--all"]))
    newest = ["--roster", mine.roster]
    verified = meshtime_run("verify", false.id, "--archive", archive, *newest)
    audit = meshtime_run("audit", archive, *newest).stdout
    cautions = {row["caution"] for row in timeline(archive, *newest)[0]}
    print(revoked.stdout, revoked.stderr, audit, sep="\n")
    require(verified.returncode, f"the second unit's record now gives {verified.stdout.split(':')[0]}, the timeline's "
                                 f"cautions are {cautions}, and the audit is {'NOT ' * ('NOT SOUND' in audit)}SOUND")
