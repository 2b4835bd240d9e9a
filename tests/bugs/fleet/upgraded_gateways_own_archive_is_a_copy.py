"""A gateway of 0.5 is upgraded. Later it is switched off and at once retired, and its own archive is collected.

Right: every gateway's archive has been read to its end, so the audit says SOUND.
With CONTROL=1 the mine never ran 0.5. The folder is first made read-only, as evidence often is.
"""

import os
import signal
import time
from pathlib import Path

from rig import Mine, archived, must, require, text, until
from rig.archives import CONTROL, command, noted_s, verdict
from rig.fleet import change
from rig.old_release import released

ENDED = 4


def case(folder: Path) -> None:
    old = Path(os.environ.get("OLD") or released("0.5"))
    mine, archive = Mine(folder, 5, reach=4, gateways=[0, ENDED], voters=range(4)), folder / "all"
    own = mine.archives[ENDED]
    if not CONTROL:
        mine.launch(ENDED, "sh", "-c", f'exec {old}/bin/meshtimed "$@"')
        until((own / "gateway").exists, "the archive of 0.5")
        time.sleep(3)
        mine.stop(ENDED, how=signal.SIGTERM)
    mine.settle()
    mine.stamp(3, "before")
    until(lambda: "before" in archived(own) and noted_s(own) > 0, "its note")
    mine.stop(ENDED, how=signal.SIGTERM)
    change(mine, 0, "retire", f"post-{ENDED}", "--for-good")
    time.sleep(45)
    mine.stamp(1, "shot")
    until(lambda: "shot" in archived(mine.archives[0]) and noted_s(mine.archives[0]) > time.time() - 10, "the upload")
    mine.stop(how=signal.SIGTERM)
    must("chmod", "-R", "a-w", own)
    text("collect", archive, mine.archives[0], own)
    audit = command("audit", archive)
    require(verdict(audit).startswith("SOUND"), f"with the ended gateway's whole archive: {audit.stdout}")
