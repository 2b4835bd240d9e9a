"""A gateway is killed in a commit, and starts again with no /tmp. It goes on archiving that device's stamps."""

import os
import signal
from pathlib import Path
from unittest.mock import patch

from rig import Mine, archived, eventually, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    mine.start()
    mine.stamp(2, "before")
    until(lambda: "before" in archived(mine.archives[0]), "the first upload")
    mine.stop(0, how=signal.SIGTERM)
    with max(mine.archives[0].glob("segments/*.open")).open("ab") as file:
        file.write(os.urandom(200_000))
    with patch.dict(os.environ, TMPDIR=str(folder / "absent")):
        mine.start(0)
    mine.stamp(2, "after")
    eventually(120, lambda: len(archived(mine.archives[0])) == 2, "a later stamp is in no archive")
