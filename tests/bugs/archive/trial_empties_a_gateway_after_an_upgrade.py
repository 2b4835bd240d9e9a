"""The mine's mirror is still of 0.5, and has read the upgraded gateway. While it is stopped, to be upgraded, somebody
tries the new `mirror --relieve` into a scratch folder, with its key.

Right: the gateway waits for the mirror that began earlier. With CONTROL=1 that was of this version all along.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, archived, confirmed, require, run, text, until
from rig.archives import COMMAND, CONTROL, GATEWAY, uploaded
from rig.old_release import released
from rig.surface import mirror_once, mirror_words


def case(folder: Path) -> None:
    old = COMMAND if CONTROL else released("0.5") / "bin/meshtime"
    mine, archive = Mine(folder, 4, gateways=[0]), folder / "srv"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    mine.settle()
    until(lambda: run(old, *mirror_words(mine, archive)[1:]).returncode == 0, "a mirror")
    assert (mine.archives[0] / "segments/mirrors").exists()
    uploaded(mine, "reading")
    text("segments", "mend", mine.archives[0])
    until((mine.archives[0] / "segments/keep-days").exists, "the setting")
    time.sleep(2)
    assert run(*mirror_words(mine, confirmed(folder / "scratch")), "--relieve").returncode == 0
    shutil.rmtree(folder / "scratch")
    time.sleep(10)
    code, said = mirror_once(mine, archive)
    require("reading" in archived(archive), f"the mine's mirror has not got the stamp, and exits {code}: {said}")
