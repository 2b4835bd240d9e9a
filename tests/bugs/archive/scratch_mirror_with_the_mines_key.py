"""The mine's mirror is off. Somebody tries `mirror --relieve` into a scratch folder, with its key, and deletes that.

The mine's mirror must still get the records, and may then relieve the gateway itself.
With CONTROL=1 the trial leaves `--relieve` out.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, archived, confirmed, eventually, require, run, text, until
from rig.archives import CONTROL, GATEWAY, uploaded
from rig.surface import mirror_once, mirror_words


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 4, gateways=[0]), folder / "srv"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    mine.settle()
    until(lambda: mirror_once(mine, archive)[0] == 0, "a mirror")
    uploaded(mine, "reading")
    text("segments", "mend", mine.archives[0])
    until((mine.archives[0] / "segments/keep-days").exists, "the setting")
    time.sleep(2)
    assert run(*mirror_words(mine, confirmed(folder / "scratch")), *["--relieve"] * (not CONTROL)).returncode == 0
    shutil.rmtree(folder / "scratch")
    time.sleep(10)
    code, said = mirror_once(mine, archive)
    require("reading" in archived(archive), f"the mine's mirror has not got the stamp, and exits {code}: {said}")
    eventually(60, lambda: run(*mirror_words(mine, confirmed(archive)), "--relieve")
               and "reading" not in archived(mine.archives[0]),
               "the scratch mirror keeps the mine's from relieving the gateway")
